package hushcount.generator;

import java.io.IOException;
import java.time.Instant;

/** Writes a model's {@link Discography} as the CSV that {@code admin catalogue store} takes. */
public final class CatalogueLines {
    /** The most days whose releases one catalogue can tell apart. */
    public static final int MOST_DAYS = Discography.CYCLE_DAYS - Discography.RELEASE_LIFE_DAYS;

    private static final int FIRST_YEAR = 1950;
    /** The back catalogue is older than the earliest run that can be made, so no embargo hides it. */
    private static final int YEARS = 30;

    private final Discography discography;
    private final EventText text;
    private final int firstDay;
    private final int lastDay;

    /** For the back catalogue, and every release that is played between these days since 1970. */
    public CatalogueLines(Model model, int firstDay, int lastDay) {
        discography = model.discography()
                .orElseThrow(() -> new IllegalArgumentException(
                        "only the shapes fans, tidewell-fans and global have a catalogue"));
        if (lastDay - firstDay >= MOST_DAYS) {
            throw new IllegalArgumentException("a catalogue covers at most " + MOST_DAYS + " days");
        }
        text = new EventText(model);
        this.firstDay = firstDay;
        this.lastDay = lastDay;
    }

    public void writeTo(Appendable out) throws IOException {
        out.append("track,title,artist,album,label,released\n");
        for (int track = 0; track < discography.oldTracks(); track++) {
            out.append(line(track, Integer.toString(FIRST_YEAR + discography.albumOf(track) % YEARS)));
        }
        // One day more than a release lives, for the sessions that run past midnight.
        for (int day = firstDay - Discography.RELEASE_LIFE_DAYS; day <= lastDay; day++) {
            for (Release release : discography.releases(day)) {
                Instant time = Instant.ofEpochSecond(60 * ((long) day * Model.DAY_MINUTES + release.minute()));
                for (int place = 0; place < release.tracks(); place++) {
                    out.append(line(release.firstTrack() + place, time.toString()));
                }
            }
        }
    }

    private String line(int track, String released) {
        int guest = discography.guestOf(track);
        return text.trackId(track)
                + ",Track " + track
                + ",Artist " + discography.artistOf(track) + (guest == Discography.NO_GUEST ? "" : "; Artist " + guest)
                + ",Album " + discography.albumOf(track)
                + ",Label " + discography.labelOf(track)
                + "," + released + "\n";
    }
}
