package hushcount.bench.faults.load;

import hushcount.bench.faults.history.History.Play;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Rules;
import hushcount.client.Event;
import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;

/** Makes up events: mostly ordinary ones, and enough at every edge that the promises have. */
public final class Workload {
    private static final int UNPLAYED_KEYS = 16;

    /** Events at the edge of lateness keep to these, so that doubt about them blurs no other count. */
    private static final int EDGE_KEYS = 16;

    private static final int ORDINARY_KEYS = Keys.CHOICES - UNPLAYED_KEYS - EDGE_KEYS;
    private static final int EVENTS_OF_A_LIGHT_LISTENER = 8;
    private static final int LIGHT_LISTENERS_AT_ONCE = 2_000;
    private static final int HEAVY_LISTENERS_AT_ONCE = 40;
    private static final int EDGE_MILLIS = 90_000;

    private final Rules rules;
    private final Keys keys;
    private final SplittableRandom random;
    private int made;
    private int madeHeavy;

    public Workload(Rules rules, Keys keys, long seed) {
        this.rules = rules;
        this.keys = keys;
        this.random = new SplittableRandom(seed);
    }

    synchronized Play next(long now, boolean spike) {
        int id = made++;
        int user = id / EVENTS_OF_A_LIGHT_LISTENER + random.nextInt(LIGHT_LISTENERS_AT_ONCE);
        int key = (int) (ORDINARY_KEYS * Math.pow(random.nextDouble(), 3));
        int edgeKey = ORDINARY_KEYS + random.nextInt(EDGE_KEYS);
        long nearEdge = random.nextInt(-EDGE_MILLIS, EDGE_MILLIS);
        int kind = random.nextInt(100);
        if (kind < 15) {
            return heavy(id, now);
        } else if (kind < 17) {
            return new Play(id, user, edgeKey, now - rules.lateness().at(now) + nearEdge, true);
        } else if (kind < 19) {
            return new Play(id, user, edgeKey, now + rules.earlinessMillis() + nearEdge, true);
        } else if (kind < 20) {
            return new Play(id, user, key, now, false);
        } else if (kind < (spike ? 60 : 25)) {
            return new Play(
                    id, user, key, now - random.nextLong(rules.lateness().at(now) / 3 + 1), true);
        }
        return new Play(id, user, key, now, true);
    }

    /** Heavy listeners come and go, so some are always crossing a cap. Which cap depends on how many keys they play. */
    private Play heavy(int id, long now) {
        int lifetime = 2 * Math.min(rules.kinds().getFirst().points(), rules.perHour());
        int listener = madeHeavy++ / lifetime + random.nextInt(HEAVY_LISTENERS_AT_ONCE);
        int repertoire = 2 << (listener % 4 * 2);
        return new Play(id, -1 - listener, (listener + random.nextInt(repertoire)) % ORDINARY_KEYS, now, true);
    }

    /**
     * The same event on a key that nobody plays, where even noise cannot hide many. Half are late by their own time. None
     * is newer than the first, since it would rightly count again once the first is forgotten.
     */
    synchronized Play withOtherPayload(Play play) {
        long time = play.timeMillis() - random.nextLong(2 * rules.lateness().at(play.timeMillis()) + 1);
        return new Play(play.id(), play.user(), Keys.CHOICES - 1, time, true);
    }

    Event event(Play play) {
        Map<String, String> fields = keys.fieldsOf(play);
        if (!play.wellFormed()) {
            fields.replaceAll((_, _) -> "");
        }
        return new Event(
                "e" + play.id(), keys.run() + "/" + play.user(), Instant.ofEpochMilli(play.timeMillis()), fields);
    }
}
