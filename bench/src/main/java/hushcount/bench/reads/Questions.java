package hushcount.bench.reads;

import java.util.List;
import java.util.random.RandomGenerator;

/** The kinds of traffic. In all but {@link #NEW_TOPS}, a few questions are far more common than the rest. */
enum Questions {
    /** The top 100 of the world, a region, a label or an artist, or a search. */
    TOPS,
    RISERS,
    LOOK_UPS,
    /** Tops of so many filters and lengths that hardly any is asked twice of one node in one minute. */
    NEW_TOPS,
    /** The top artists or albums. */
    GROUPS;

    private static final List<String> PERIODS = List.of("15m", "1h", "3h");

    String draw(RandomGenerator random) {
        return switch (this) {
            case TOPS -> "/v1/top?n=100" + commonFilter(random);
            case RISERS ->
                "/v1/risers?n=100&since=" + PERIODS.get(random.nextInt(PERIODS.size())) + commonFilter(random);
            case LOOK_UPS ->
                "/v1/counts?track=" + Music.track(Music.popular(2 * Music.TRACKS, random)) + "&region="
                        + Music.region(random);
            case NEW_TOPS -> "/v1/top?n=" + random.nextInt(10, 101) + rareFilter(random);
            case GROUPS ->
                "/v1/top?n=100&group_by=" + (random.nextBoolean() ? "artist" : "album") + commonFilter(random);
        };
    }

    private static String commonFilter(RandomGenerator random) {
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> "";
            case 3, 4, 5 -> "&region=" + Music.region(random);
            case 6, 7 -> "&label=Label" + Music.popular(Music.LABELS, random);
            case 8 -> "&artist=Artist" + Music.popular(Music.ARTISTS, random);
            default -> "&search=" + Music.word(Music.popular(Music.TRACKS, random));
        };
    }

    private static String rareFilter(RandomGenerator random) {
        return switch (random.nextInt(3)) {
            case 0 -> "&label=Label" + random.nextInt(Music.LABELS) + "&region=" + Music.region(random);
            case 1 -> "&artist=Artist" + random.nextInt(Music.ARTISTS);
            default -> "&search=" + Music.word(Music.popular(Music.TRACKS, random));
        };
    }
}
