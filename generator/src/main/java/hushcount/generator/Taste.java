package hushcount.generator;

/** What a listener picks for a queue: a track of the chart, a favourite or a playlist, if it passes the test of its {@link Appeal}. */
final class Taste {
    static final int PLAYLIST_TRACKS = 50;
    /** Of the albums that are played, those that come from the listener's favourites. */
    static final double FAVOURITE_ALBUM_SHARE = 0.4;

    private static final int PLAYLISTS = 200_000;
    private static final double LOCAL_PLAYLIST_SHARE = 0.6;
    private static final int FAVOURITES = 60;
    /** The last draw is kept whatever its appeal. */
    private static final int MOST_DRAWS = 16;

    enum Source {
        CHART,
        FAVOURITES,
        PLAYLISTS
    }

    /** How the tracks are ranked and grouped, which differs between habits. */
    interface Chart {
        int chartTrack(int region, double partOfChart, long bits);

        int albumOf(int track);
    }

    private final Audience audience;
    private final Chart chart;
    private final long tasteSeed;
    private final long playlistSeed;
    private final Appeal appeal;
    private final Curve playlistRank = Curve.logNormal(600, 2.8, 1, PLAYLISTS);

    Taste(Audience audience, Chart chart, long tasteSeed, long releaseSeed) {
        this.audience = audience;
        this.chart = chart;
        this.tasteSeed = tasteSeed;
        playlistSeed = Dice.roll(releaseSeed, -1);
        appeal = new Appeal(Dice.roll(releaseSeed, -2));
    }

    /**
     * A track, or from {@link Source#PLAYLISTS} a playlist.
     *
     * @param partOfChart the part of the chart's plays, counted from the top, that a track of the chart comes from
     */
    int draw(Source source, double partOfChart, int listener, int region, int start, long seed) {
        double activity = audience.activityOf(listener, region);
        int localHour = Regions.localHour(region, Math.floorDiv(start, 60));
        int day = Math.floorDiv(start, Model.DAY_MINUTES);
        boolean own = source == Source.FAVOURITES;
        for (int draw = 1; ; draw++) {
            long bits = Dice.roll(seed, draw);
            int item = switch (source) {
                case CHART -> chart.chartTrack(region, partOfChart, bits);
                case FAVOURITES -> favourite(listener, region, Dice.unit(bits));
                case PLAYLISTS -> playlist(region, bits);
            };
            int whole = source == Source.PLAYLISTS ? ~item : chart.albumOf(item);
            if (draw == MOST_DRAWS || appeal.keeps(whole, activity, own, region, localHour, day, Dice.roll(bits, 0))) {
                return item;
            }
        }
    }

    static boolean isWorldwide(int playlist) {
        return playlist < PLAYLISTS;
    }

    /** The bits that choose the track at a place of a playlist. They change every so many days. */
    long choiceAt(int playlist, int place, int start, int days) {
        long bits = Dice.roll(Dice.roll(playlistSeed, playlist), place);
        int edition = Math.floorDiv(Math.floorDiv(start, Model.DAY_MINUTES) + Dice.below(bits, days), days);
        return Dice.roll(bits, edition);
    }

    private int favourite(int listener, int region, double unit) {
        long bits = Dice.roll(Dice.roll(tasteSeed, listener), (int) (unit * unit * unit * FAVOURITES));
        return chart.chartTrack(region, 1, bits);
    }

    /** The world's playlists are numbered first, and then each region's own. */
    private int playlist(int region, long bits) {
        int first = Dice.spare(bits) < LOCAL_PLAYLIST_SHARE ? (region + 1) * PLAYLISTS : 0;
        return first + (int) playlistRank.at(Dice.unit(bits)) - 1;
    }
}
