package hushcount.cli.admin;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.NamelessFile;
import hushcount.cli.send.FileSource;
import hushcount.server.bucket.Bucket;
import hushcount.server.bucket.S3Bucket;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The objects that a store's address names, where a star in its path stands for any part of one name.
 *
 * @param place what stands before an object's name in messages
 * @param sizes of all objects whose names start as the pattern does, whether or not they match it
 */
record BucketFiles(Bucket bucket, String place, String pattern, NavigableMap<String, Long> sizes) {
    private static final int TRIES = 4;
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

    static BucketFiles find(String text, Bucket.Opener opener) throws IOException {
        StoreAddress address;
        try {
            address = StoreAddress.parse(text);
        } catch (IllegalArgumentException e) {
            throw Failure.misuse(String.valueOf(e.getMessage()));
        }
        String pattern = address.folder().replaceFirst("/$", "");
        Bucket bucket = opener.open(new StoreAddress(address.bucket(), "", address.region(), address.endpoint()));
        BucketFiles found =
                new BucketFiles(bucket, "s3://" + address.bucket() + "/", pattern, bucket.list(fixedStartOf(pattern)));
        if (found.names().isEmpty()) {
            throw new Failure("no object matches " + text);
        }
        return found;
    }

    private static String fixedStartOf(String pattern) {
        return pattern.split("\\*", -1)[0];
    }

    /** With their place. */
    List<String> names() {
        return sizes.keySet().stream()
                .filter(LakeLayout.matcherOf(pattern))
                .map(place::concat)
                .toList();
    }

    /** Objects that the pattern does not match, though whoever wrote it probably means them too. */
    List<String> passedOver() {
        Predicate<String> isMeant = LakeLayout.meantBy(pattern);
        return sizes.entrySet().stream()
                .filter(object -> object.getValue() > 0 && isMeant.test(object.getKey()))
                .map(Map.Entry::getKey)
                .map(place::concat)
                .toList();
    }

    /** Whether one of these folders holds an object whose name passes. A table's log may lie above all that has been listed. */
    boolean holds(String folder, Predicate<String> isSought) throws IOException {
        String prefix = folder.substring(place.length());
        try {
            NavigableMap<String, Long> known = prefix.startsWith(fixedStartOf(pattern)) ? sizes : bucket.list(prefix);
            return known.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                    .anyMatch(isSought);
        } catch (IOException e) {
            // Keys are often limited to one folder. Whoever was given a table in that way was given its log too.
            if (S3Bucket.isDenial(e)) {
                return false;
            }
            throw e;
        }
    }

    /** Parquet is read from its end, so the object is first copied to this machine. */
    void read(String name, Consumer<FileSource> reader) throws IOException {
        try (FileChannel copy = NamelessFile.open()) {
            fetch(name.substring(place.length()), copy);
            // Refusals name their file, so it is called after the object.
            reader.accept(new FileSource(
                    Path.of("s3:" + name.substring(place.length()).replaceAll("[^\\w.=/-]", "_")), copy));
        }
    }

    /** Amazon's client does not try again once a download has begun. */
    private void fetch(String name, FileChannel copy) throws IOException {
        long listed = Objects.requireNonNull(sizes.get(name));
        for (int tried = 1; ; tried++) {
            try (InputStream in = bucket.get(name)) {
                long got = in.transferTo(Channels.newOutputStream(copy.truncate(0)));
                if (got != listed) {
                    throw new IOException("it has %d bytes, but was listed with %d".formatted(got, listed));
                }
                return;
            } catch (IOException e) {
                if (tried == TRIES) {
                    throw new Failure(place + name, e);
                }
                Deadline.sleep(BETWEEN_TRIES.multipliedBy(tried));
            }
        }
    }
}
