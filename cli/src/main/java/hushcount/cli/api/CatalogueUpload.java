package hushcount.cli.api;

import hushcount.formats.input.BadInputException;
import hushcount.formats.input.parquet.ParquetLines;
import hushcount.server.catalogue.CatalogueStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;

/** Replaces or updates a cluster's catalogue. The node reads the file, so there is one parser for commands and for HTTP. */
public final class CatalogueUpload {
    public static final String PATH = "/v1/catalogue";
    private static final int BUFFER_BYTES = 1 << 16;
    private static final byte[] GZIP = {0x1f, (byte) 0x8b};

    private CatalogueUpload() {}

    /** Prints the node's warnings about the file, and returns what the catalogue now holds. */
    public static JsonNode send(Api operator, Path file, Map<String, String> query) throws IOException {
        return upload(operator, file, Api.withQuery(PATH, query));
    }

    /** The same for a file of changes. */
    public static JsonNode update(Api operator, Path file, Map<String, String> query) throws IOException {
        return upload(operator, file, Api.withQuery(PATH + "/update", query));
    }

    private static JsonNode upload(Api operator, Path file, String target) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new Failure(file + " is not a file");
        }
        if (ParquetLines.isParquet(file)) {
            return sendParquet(operator, file, target);
        }
        try (InputStream in = Files.newInputStream(file)) {
            String encoding = Arrays.equals(in.readNBytes(GZIP.length), GZIP) ? "gzip" : "identity";
            JsonNode stored = orderOnceUnplanned(operator, file, target, encoding);
            stored.path("warnings").forEach(warning -> System.err.println(warning.asString()));
            return stored;
        }
    }

    /** The wait ends shortly before midnight at the latest. */
    private static JsonNode orderOnceUnplanned(Api operator, Path file, String target, String encoding)
            throws IOException {
        while (true) {
            try {
                return operator.order(target, file, Map.of("Content-Encoding", encoding));
            } catch (Failure e) {
                if (!String.valueOf(e.getMessage()).contains(CatalogueStore.BEING_PLANNED)) {
                    throw e;
                }
                System.err.println(CatalogueStore.BEING_PLANNED + " Waiting for that.");
            }
        }
    }

    /** A node reads a body as it comes, and Parquet is read from its end. The upload may be repeated, so it needs a file. */
    private static JsonNode sendParquet(Api operator, Path file, String target) throws IOException {
        Path lines = Files.createTempFile("hushcount-", ".ndjson.gz");
        try {
            try (InputStream in = ParquetLines.open(file);
                    OutputStream out = new GZIPOutputStream(Files.newOutputStream(lines), BUFFER_BYTES)) {
                in.transferTo(out);
            } catch (BadInputException e) {
                throw new Failure(file.toString(), e);
            }
            return upload(operator, lines, target);
        } finally {
            Files.delete(lines);
        }
    }
}
