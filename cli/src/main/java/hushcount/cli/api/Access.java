package hushcount.cli.api;

import hushcount.formats.Json;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The addresses and first tokens of a cluster, which {@code init} and {@code up} leave for its operator. */
public record Access(List<URI> urls, Tokens tokens) {
    public record Tokens(String ingest, String analyst, String operator) {
        public String of(Role role) {
            return switch (role) {
                case INGEST -> ingest;
                case ANALYST -> analyst;
                case MONITOR, OPERATOR -> operator;
            };
        }

        @Override
        public String toString() {
            return "Tokens[hidden]";
        }
    }

    public static Path file(Path clusterDirectory) {
        return clusterDirectory.resolve("admin/access.json");
    }

    public static Path caFile(Path clusterDirectory) {
        return clusterDirectory.resolve("admin/ca.pem");
    }

    public static Access read(Path clusterDirectory) {
        Path file = file(clusterDirectory);
        if (!Files.exists(file)) {
            throw new Failure(clusterDirectory + " was not made by 'init' or 'up': " + file + " is missing");
        }
        try {
            return Json.read(Files.readAllBytes(file), Access.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
