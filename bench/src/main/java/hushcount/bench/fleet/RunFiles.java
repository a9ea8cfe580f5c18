package hushcount.bench.fleet;

import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The small files that a run's machines leave in a folder, as compressed JSON. */
public record RunFiles(Path folder) {
    private static final String PRODUCER = "producer-";
    private static final String OBSERVER = "observer";
    private static final String ENDING = ".json.gz";

    public void writeProducer(Share share, Object summary) throws IOException {
        write(PRODUCER + share.part(), summary);
    }

    public void writeObserver(Object record) throws IOException {
        write(OBSERVER, record);
    }

    private void write(String name, Object value) throws IOException {
        try (OutputStream out = new GZIPOutputStream(
                Files.newOutputStream(Files.createDirectories(folder).resolve(name + ENDING)))) {
            out.write(Json.write(value));
        }
    }

    /** Those in the folder and below it. */
    public <T> List<T> producers(Class<T> type) throws IOException {
        List<T> found = read(PRODUCER, type);
        if (found.isEmpty()) {
            throw new Failure(folder + " holds no producer's file");
        }
        return found;
    }

    public <T> T observer(Class<T> type) throws IOException {
        List<T> found = read(OBSERVER, type);
        if (found.size() != 1) {
            throw new Failure(folder + " must hold one " + OBSERVER + ENDING + ", not " + found.size());
        }
        return found.getFirst();
    }

    private <T> List<T> read(String prefix, Class<T> type) throws IOException {
        List<T> values = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted().toList()) {
                String name = file.getFileName().toString();
                if (name.startsWith(prefix) && name.endsWith(ENDING)) {
                    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
                        values.add(Json.read(in.readAllBytes(), type));
                    }
                }
            }
        }
        return values;
    }

    /** Refuses files of machines that were given different options. */
    public static void requireOneRun(String observed, Stream<String> produced) {
        produced.filter(other -> !other.equals(observed)).findAny().ifPresent(other -> {
            throw new Failure("the files are of different runs: " + observed + " and " + other);
        });
    }
}
