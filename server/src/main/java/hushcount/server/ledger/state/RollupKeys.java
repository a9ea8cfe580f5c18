package hushcount.server.ledger.state;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.RollupRule;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.Credits;
import hushcount.server.catalogue.FrozenCatalogues;
import hushcount.server.catalogue.ItemCredits;
import hushcount.wire.ByteWriter;
import hushcount.wire.ShortBytes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which keys a block's events have in the rollups with a filter or with the catalogue's fields. An event may have none
 * in such a rollup, or several, as a duet has for its artists. So it is offered to the rollups in <i>turns</i>: each rollup's first key
 * in turn 0, each one's second in turn 1, and so on. There is one for each day and judging thread.
 */
public final class RollupKeys {
    /** One field of a rollup's key. It is the event's value at that place, or the catalogue's. Without allowed values it has no filter. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Field(boolean fromCatalogue, int place, byte[][] allowed) {
        boolean allows(byte[] bytes, int from) {
            for (byte[] value : allowed) {
                if (isAt(value, bytes, from)) {
                    return true;
                }
            }
            return false;
        }

        /** Both start with their lengths, so no byte past the field is read. Values are too short for the JDK's routine to pay. */
        private static boolean isAt(byte[] value, byte[] bytes, int from) {
            int at = 1;
            while (at < value.length && value[at] == bytes[from + at - 1]) {
                at++;
            }
            return at == value.length;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Rollup(int keyIndex, int columns, boolean isWatchList, Field[] fields) {}

    private final DayRules rules;
    private final BlockKeys keys;
    private final FrozenCatalogues catalogues;
    private final boolean areAllPlain;

    // By event.
    private final int[] itemStarts;

    private final byte[][] creditsOfEvent;
    /** A bit for each key index that has a key in the turn that was made last. */
    private final int[] keyed;

    private @Nullable Credits credits;
    private List<String> batchFields = List.of();
    private Rollup[] rollups = {};
    private int itemPlace;
    // A bit for each key index.
    private int plainKeys = -1;
    private int watchLists;

    public RollupKeys(DayRules rules, BlockKeys keys, FrozenCatalogues catalogues, int mostEvents) {
        this.rules = rules;
        this.keys = keys;
        this.catalogues = catalogues;
        areAllPlain = specs().stream().allMatch(key -> key.rule().equals(RollupRule.PLAIN));
        itemStarts = new int[mostEvents];

        keyed = new int[mostEvents];
        creditsOfEvent = new byte[mostEvents][0];
    }

    public void turnTo(List<String> fields) {
        String file = rules.catalogue();
        credits = file == null
                ? null
                : catalogues.credits(file, rules.day(), specs()).orElse(null);
        itemPlace = credits == null ? -1 : fields.indexOf(credits.field());
        if (!areAllPlain && !fields.equals(batchFields)) {
            batchFields = fields;
            rollups = IntStream.range(0, specs().size())
                    .filter(keyIndex -> !specs().get(keyIndex).rule().equals(RollupRule.PLAIN))
                    .mapToObj(this::compile)
                    .toArray(Rollup[]::new);
            for (Rollup rollup : rollups) {
                plainKeys &= ~(1 << rollup.keyIndex);
                watchLists |= rollup.isWatchList ? 1 << rollup.keyIndex : 0;
            }
        }
    }

    private List<KeySpec> specs() {
        return rules.calibration().parameters().keys();
    }

    private Rollup compile(int keyIndex) {
        RollupRule rule = specs().get(keyIndex).rule();
        Field[] fields = specs().get(keyIndex).fields().stream()
                .map(name -> {
                    boolean fromCatalogue = rule.fromCatalogue().contains(name);
                    List<String> allowed = rule.where().getOrDefault(name, List.of());
                    return new Field(
                            fromCatalogue,
                            (fromCatalogue ? rule.fromCatalogue() : batchFields).indexOf(name),
                            allowed.stream()
                                    .map(value -> KeyCodec.encode(0, List.of(value)))
                                    .toArray(byte[][]::new));
                })
                .toArray(Field[]::new);
        return new Rollup(keyIndex, rule.fromCatalogue().size(), rule.publishing() == Publishing.WATCHED, fields);
    }

    /** Looks some of the block's events up in the catalogue, and makes their keys of turn 0. */
    public void make(int from, int to) {
        if (areAllPlain) {
            return;
        }
        if (credits != null) {
            lookUp(credits, from, to);
        } else {
            Arrays.fill(creditsOfEvent, from, to, ItemCredits.UNKNOWN);
        }
        for (int event = from; event < to; event++) {
            makeTurn(event, 0);
        }
    }

    private void lookUp(Credits known, int from, int to) {
        for (int event = from; event < to; event++) {
            itemStarts[event] = keys.valueOffset(event, itemPlace);
        }
        try {
            known.findAll(keys.array(), itemStarts, from, to, creditsOfEvent);
        } catch (CheckedFile.UnreadableException beingReplaced) {
            Arrays.fill(creditsOfEvent, from, to, ItemCredits.UNKNOWN);
        }
    }

    /** Whether the event must wait until this node has a sound copy of the catalogue. */
    public boolean lacksCatalogueFor(int event) {
        return rules.catalogue() != null && creditsOfEvent[event].length == 0;
    }

    /** At least 1. */
    public int turns(int event) {
        int turns = 1;
        for (Rollup rollup : rollups) {
            turns = Math.max(turns, keysIn(rollup, event));
        }
        return turns;
    }

    /** Puts the event's keys of a turn in the place of its earlier ones. */
    public void makeTurn(int event, int turn) {
        int withKeys = turn == 0 ? plainKeys : 0;
        for (Rollup rollup : rollups) {
            if (turn < keysIn(rollup, event) && passesFilter(rollup, event, turn)) {
                withKeys |= 1 << rollup.keyIndex;
                if (rollup.columns > 0) {
                    writeKey(rollup, event, turn);
                }
            }
        }
        keyed[event] = withKeys;
    }

    private void writeKey(Rollup rollup, int event, int turn) {
        ByteWriter key = keys.beginKey(rollup.keyIndex, event);
        for (Field field : rollup.fields) {
            byte[] bytes = bytesOf(field, event);
            int from = offsetOf(field, rollup, event, turn);
            int length = KeyCodec.fieldOffset(bytes, from - 1, 1) - from;
            int at = key.reserve(length);
            ShortBytes.copy(bytes, from, key.array(), at, length);
        }
        keys.endKey(rollup.keyIndex, event);
    }

    /**
     * A bit for each key index to which the event is offered in the turn that was made last. Minutes count from the epoch.
     *
     * @param ownMinute that of the event's time. A play from before a release is no first play, however late it comes.
     * @param minute the one that it would count in
     */
    public int offered(int event, int turn, int ownMinute, int minute) {
        if (areAllPlain) {
            return plainKeys;
        }
        int offered = keyed[event];
        return (offered & watchLists) == 0 || isWatched(event, turn, ownMinute, minute)
                ? offered
                : offered & ~watchLists;
    }

    private boolean isWatched(int event, int turn, int ownMinute, int minute) {
        long release = ItemCredits.releaseMinute(creditsOfEvent[event], turn);
        return ownMinute >= release && minute < release + WatchList.MINUTES;
    }

    private boolean passesFilter(Rollup rollup, int event, int turn) {
        for (Field field : rollup.fields) {
            if (field.allowed.length > 0) {
                byte[] bytes = bytesOf(field, event);
                if (!field.allows(bytes, offsetOf(field, rollup, event, turn))) {
                    return false;
                }
            }
        }
        return true;
    }

    private int keysIn(Rollup rollup, int event) {
        byte[] ofItem = creditsOfEvent[event];
        return rollup.columns == 0 ? 1 : ofItem.length == 0 ? 0 : ItemCredits.keys(ofItem, rollup.keyIndex);
    }

    private byte[] bytesOf(Field field, int event) {
        return field.fromCatalogue ? creditsOfEvent[event] : keys.array();
    }

    private int offsetOf(Field field, Rollup rollup, int event, int turn) {
        return field.fromCatalogue
                ? ItemCredits.valueOffset(creditsOfEvent[event], rollup.keyIndex, turn * rollup.columns + field.place)
                : keys.valueOffset(event, field.place);
    }
}
