package hushcount.bench.ledger;

import hushcount.generator.Discography;
import hushcount.generator.EventType;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.generator.Release;
import hushcount.generator.Shape;
import hushcount.privacy.Tree;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.catalogue.CheckedFile;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Some listeners' events by minute. An event is a {@code long}: listener (24 bits), region (8), type (2) and track (27). */
final class GeneratedDay {
    private static final int TYPE_SHIFT = 27;
    private static final int REGION_SHIFT = 29;
    private static final int LISTENER_SHIFT = 37;
    private static final List<EventType> TYPES = List.of(EventType.values());

    final int listeners;
    final long events;

    private final List<long[]> byMinute;

    /** Takes listeners until they have so many events, and only the first few of each. */
    GeneratedDay(Shape shape, long leastEvents, int mostEach) {
        ListenerDay day = new ListenerDay(new Model(shape, 1));
        List<LongStream.Builder> builders =
                Stream.generate(LongStream::builder).limit(Tree.MINUTES).toList();
        SplittableRandom random = new SplittableRandom(1);
        long listener = 0;
        long made = 0;
        for (; made < leastEvents; listener++) {
            int size = Math.min(mostEach, day.load(random.nextInt(shape.listeners())));
            for (int event = 0; event < size; event++) {
                builders.get(day.minuteOfDay(event))
                        .add(listener << LISTENER_SHIFT
                                | (long) day.region() << REGION_SHIFT
                                | (long) TYPES.indexOf(day.type(event)) << TYPE_SHIFT
                                | day.track(event));
            }
            made += size;
        }
        listeners = (int) listener;
        events = made;
        byMinute = builders.stream()
                .map(minute -> shuffle(minute.build().toArray(), random))
                .toList();
    }

    private static long[] shuffle(long[] values, SplittableRandom random) {
        for (int last = values.length - 1; last > 0; last--) {
            int other = random.nextInt(last + 1);
            long value = values[other];
            values[other] = values[last];
            values[last] = value;
        }
        return values;
    }

    long[] eventsOf(int minute) {
        return byMinute.get(minute);
    }

    static int listener(long event) {
        return (int) (event >>> LISTENER_SHIFT);
    }

    static long listenerHash(long event) {
        return new SplittableRandom(listener(event)).nextLong();
    }

    /** A number that is the same for two events exactly if they are of one listener and agree in these fields. */
    static long key(long event, List<String> fields) {
        return event & ~(fields.contains("type") ? 0 : bitsOf("type"));
    }

    /** A sum over the fields, as a ledger's key hash is. */
    static long hash(long event, List<String> fields) {
        long sum = 0;
        for (String field : fields) {
            sum += new SplittableRandom(event & bitsOf(field)).nextLong();
        }
        return sum;
    }

    private static long bitsOf(String field) {
        return switch (field) {
            case "track" -> (1L << TYPE_SHIFT) - 1;
            case "type" -> (1L << REGION_SHIFT) - (1L << TYPE_SHIFT);
            default -> (1L << LISTENER_SHIFT) - (1L << REGION_SHIFT);
        };
    }

    /** The back catalogue, and the day's releases as if it were that day since 1970. */
    static CheckedFile writeCatalogue(Shape shape, int day, Path file) throws IOException {
        Discography discography = new Model(shape, 1).discography().orElseThrow();
        try (CatalogueWriter out = new CatalogueWriter(file, "track")) {
            for (int track = 0; track < discography.oldTracks(); track++) {
                describe(discography, track, "1999", out);
            }
            for (Release release : discography.releases(0)) {
                for (int place = 0; place < release.tracks(); place++) {
                    describe(
                            discography,
                            release.firstTrack() + place,
                            WatchList.timeOf((long) day * Tree.MINUTES + release.minute()),
                            out);
                }
            }
            out.finish();
        }
        return CheckedFile.open(file, () -> {});
    }

    private static void describe(Discography discography, int track, String released, CatalogueWriter out)
            throws IOException {
        for (int artist : new int[] {discography.artistOf(track), discography.guestOf(track)}) {
            if (artist != Discography.NO_GUEST) {
                out.add(List.of(
                        trackId(track),
                        "Track " + track,
                        "Artist " + artist,
                        "Album " + discography.albumOf(track),
                        "Label " + discography.labelOf(track),
                        released));
            }
        }
    }

    /** Tracks have ids of 22 characters. */
    private static String trackId(long track) {
        return "4uLU6hMCjMI75" + (100_000_000 + track);
    }

    static void write(long event, long id, long timeMillis, List<String> fields, EventBatch.Writer batch) {
        batch.add(listenerHash(event), listener(event), id, timeMillis);
        for (String field : fields) {
            batch.value(
                    switch (field) {
                        case "track" -> trackId(event & bitsOf(field));
                        case "region" -> "R" + (event >>> REGION_SHIFT & 0xff);
                        default -> TYPES.get((int) (event >>> TYPE_SHIFT & 3)).text();
                    });
        }
    }
}
