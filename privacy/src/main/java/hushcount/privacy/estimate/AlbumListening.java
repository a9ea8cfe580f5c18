package hushcount.privacy.estimate;

import hushcount.privacy.Parameters;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * What the cap on one key may take from an artist, an album or a label. Such a key gathers many tracks, so an ordinary fan passes its
 * cap without repeating any of them. No published value tells 500 fans who reached a cap of 12 from 6,000 listeners who played once, so
 * every such key's interval allows for the fans. journal/bugs/A233.md has the cost, and the other designs.
 */
public final class AlbumListening {
    /** A key's listeners are taken to give it at most so many events in a day, on average: a long album, played twice. */
    private static final double MOST_EVENTS_EACH = 40;

    private static final Set<String> FIELDS_OF_MANY_TRACKS =
            Set.of("artist", "artist_id", "album", "album_id", "label");
    private static final Set<String> FIELDS_OF_ONE_TRACK = Set.of("track", "title");

    private AlbumListening() {}

    /** The most events that the cap on one key may have refused of its fans, for each one that it counted. */
    public static double mostRatio(Parameters parameters, int keyIndex) {
        List<String> fields = parameters.keys().get(keyIndex).fields();
        boolean gathersTracks = !Collections.disjoint(fields, FIELDS_OF_MANY_TRACKS)
                && Collections.disjoint(fields, FIELDS_OF_ONE_TRACK);
        int perKey = parameters.capsOf(keyIndex).perKey();
        // A cap of 1 counts listeners. Its count is the answer, and an allowance would only hide its movements.
        return gathersTracks && perKey > 1 && parameters.versions().allowsForAlbums()
                ? Math.max(0, MOST_EVENTS_EACH / perKey - 1)
                : 0;
    }
}
