package hushcount.bench.connector;

import java.time.Instant;
import java.util.SplittableRandom;
import java.util.UUID;

/** A record of an app's own telemetry. A guest has a device and no account, and not every record is a play. */
record Play(
        String id,
        boolean isPlay,
        String account,
        String device,
        String track,
        int playedMillis,
        String country,
        Instant at) {
    static final Instant MINUTE = Instant.parse("2026-03-06T05:00:00Z");
    static final String APP = "tidewell-android/8.41.2";
    private static final int RECORDS_PER_LISTENER = 16;
    private static final int TRACKS = 1_000_000;
    private static final String[] COUNTRIES = {"US", "US", "US", "BR", "BR", "DE", "SE", "JP"};

    static Play of(long number) {
        SplittableRandom random = new SplittableRandom(number);
        long listener = number / RECORDS_PER_LISTENER;
        return new Play(
                new UUID(random.nextLong(), number).toString(),
                random.nextInt(10) > 0,
                listener % 5 == 0 ? "" : "account-" + listener,
                "device-" + listener,
                "track-" + (int) Math.pow(TRACKS, random.nextDouble()),
                random.nextInt(300_000),
                COUNTRIES[(int) (listener % COUNTRIES.length)],
                MINUTE.plusMillis(random.nextInt(60_000)));
    }
}
