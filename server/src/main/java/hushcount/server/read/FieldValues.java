package hushcount.server.read;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.release.Release;
import hushcount.server.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The regions, types and so on that there are. Only a listed key makes a value public, so they are those of all listed keys. */
public final class FieldValues {
    private FieldValues() {}

    /** Whether a name is a key field that qualifies a track, as its region does, and not the track or one of its details. */
    public static boolean qualifies(String name, Release release) {
        List<String> fields = release.parameters().fields();
        return fields.indexOf(name) > 0 && !Catalogue.DETAILS.contains(name);
    }

    /** In order. Little is listed just after midnight, so the end of the day before counts too. */
    public static List<String> of(String field, Release release, Listings listings) {
        List<Release> days = new ArrayList<>(List.of(release));
        int endOfDayBefore = Minutes.firstOf(Minutes.day(release.minute())) - 1;
        if (release.view().standing(endOfDayBefore) instanceof View.Published day) {
            days.add(new Release(release.view(), day, endOfDayBefore));
        }
        SortedSet<String> values = new TreeSet<>();
        for (Release day : days) {
            for (KeySpec key : day.parameters().keys()) {
                if (key.rule().where().containsKey(field)) {
                    values.addAll(key.rule().where().get(field));
                } else if (key.fields().contains(field) && key.isPublishedAt(day.minute())) {
                    List<String> groupBy = Stream.concat(Stream.of(field), key.rule().fromCatalogue().stream())
                            .toList();
                    Selection all = new Selection(Set.copyOf(key.fields()), Map.of(), "");
                    listings.topGroups(day, null, all, groupBy, Integer.MAX_VALUE)
                            .rows()
                            .forEach(group -> values.add(String.valueOf(group[0])));
                }
            }
        }
        if (values.isEmpty()) {
            throw new Refusal(
                    404,
                    "No key with a %s is listed yet, so its values are not known. Give them in the keys."
                            .formatted(field));
        }
        return List.copyOf(values);
    }
}
