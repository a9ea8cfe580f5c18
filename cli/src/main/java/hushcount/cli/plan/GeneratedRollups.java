package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.generator.Discography;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.generator.Regions;
import java.util.List;
import java.util.function.UnaryOperator;

/** The generator's listeners by the keys of some rollups, which are the groups. */
record GeneratedRollups(Model model, RollupKeys keys) implements Population {
    private static final List<String> FIELDS =
            List.of("track", "region", "type", "artist", "artist_id", "album", "album_id", "label");

    GeneratedRollups {
        if (model.discography().isEmpty()
                || !keys.rollups().stream().allMatch(rollup -> FIELDS.containsAll(rollup.fields()))) {
            throw Failure.misuse("--ask needs your own events, or else --shape fans or tidewell-fans and rollups by "
                    + String.join(", ", FIELDS));
        }
    }

    @Override
    public int listeners() {
        return model.shape().listeners();
    }

    @Override
    public int groups() {
        return keys.rollups().size();
    }

    @Override
    public int groupOf(long key) {
        return RollupKeys.rollupOf(key);
    }

    @Override
    public Reader reader() {
        ListenerDay day = new ListenerDay(model);
        Discography credits = model.discography().orElseThrow();
        return (listener, diary) -> {
            int events = day.load(listener);
            for (int event = 0; event < events; event++) {
                int minute = day.minuteOfDay(event);
                int guest = credits.guestOf(day.track(event));
                UnaryOperator<String> own = fieldsOf(day, event, credits, credits.artistOf(day.track(event)));
                keys.forEach(
                        guest == Discography.NO_GUEST
                                ? List.of(own)
                                : List.of(own, fieldsOf(day, event, credits, guest)),
                        key -> diary.add(minute, key));
            }
        };
    }

    private static UnaryOperator<String> fieldsOf(ListenerDay day, int event, Discography credits, int artist) {
        return field -> switch (field) {
            case "region" -> Regions.code(day.region());
            case "type" -> day.type(event).text();
            case "artist", "artist_id" -> Integer.toString(artist);
            case "album", "album_id" -> Integer.toString(credits.albumOf(day.track(event)));
            case "label" -> Integer.toString(credits.labelOf(day.track(event)));
            default -> Integer.toString(day.track(event));
        };
    }
}
