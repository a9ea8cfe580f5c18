package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.cli.local.SecretFolder;
import hushcount.cli.send.FileSource;
import hushcount.server.bucket.Bucket;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects that a store's address names, where a star in its path stands for any part of one name. */
record BucketFiles(Bucket bucket, List<String> names) {
    static BucketFiles find(String text, Bucket.Opener opener) throws IOException {
        StoreAddress address;
        try {
            address = StoreAddress.parse(text);
        } catch (IllegalArgumentException e) {
            throw Failure.misuse(String.valueOf(e.getMessage()));
        }
        String[] literals = address.folder().replaceFirst("/$", "").split("\\*", -1);
        Pattern wanted = Pattern.compile(Stream.of(literals).map(Pattern::quote).collect(Collectors.joining("[^/]*")));
        Bucket bucket = opener.open(new StoreAddress(address.bucket(), "", address.region(), address.endpoint()));
        List<String> names = bucket.list(literals[0]).keySet().stream()
                .filter(wanted.asMatchPredicate())
                .toList();
        if (names.isEmpty()) {
            throw new Failure("no object matches " + text);
        }
        return new BucketFiles(bucket, names);
    }

    /** Parquet is read from its end, so each object is first copied to this machine. */
    void forEach(Consumer<FileSource> reader) throws IOException {
        try (SecretFolder folder = new SecretFolder()) {
            for (String name : names) {
                // Refusals name their file, so it is called after the object.
                Path copy = folder.path()
                        .resolve("s3-"
                                + name.substring(Math.max(0, name.length() - 60))
                                        .replaceAll("[^\\w.=-]", "_"));
                try (InputStream in = bucket.get(name)) {
                    Files.copy(in, copy);
                }
                reader.accept(new FileSource(copy));
                Files.delete(copy);
            }
        }
    }
}
