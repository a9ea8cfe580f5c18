package hushcount.server.read.keys;

import hushcount.server.catalogue.Catalogue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The key that a ratio divides by. */
public final class Denominator {
    /** From the narrowest to the widest. */
    private static final List<String> SUBJECTS = List.of("title", "album", "artist", "label");

    private Denominator() {}

    /**
     * The numerator's key with other values. An album, artist or label among them takes the place of the numerator's narrower
     * subjects, and of its other name for the same one. Kept side by side, an album and its label would choose the album again.
     */
    public static Map<String, String> of(Map<String, String> numerator, Map<String, String> over, Catalogue catalogue) {
        int widest = over.keySet().stream()
                .mapToInt(name -> widthOf(name, catalogue))
                .max()
                .orElse(-1);
        Map<String, String> key = new LinkedHashMap<>(numerator);
        key.keySet().removeIf(name -> widthOf(name, catalogue) >= 0 && widthOf(name, catalogue) <= widest);
        key.putAll(over);
        return key;
    }

    /**
     * The part of the numerator that lies within a wider subject of the denominator. An artist's share of a label is that of her
     * tracks on that label, whatever she has on others.
     */
    public static Map<String, String> partWithin(
            Map<String, String> numerator, Map<String, String> over, Catalogue catalogue) {
        int own = numerator.keySet().stream()
                .mapToInt(name -> widthOf(name, catalogue))
                .max()
                .orElse(-1);
        Map<String, String> part = new LinkedHashMap<>(numerator);
        if (own > 0) {
            over.forEach((name, value) -> {
                if (widthOf(name, catalogue) > own) {
                    part.put(name, value);
                }
            });
        }
        return part;
    }

    /** Negative for a name that chooses no tracks, such as the region. */
    private static int widthOf(String name, Catalogue catalogue) {
        if (name.equals(catalogue.field())) {
            return 0;
        }
        return catalogue.columns().contains(name)
                ? SUBJECTS.indexOf(Catalogue.NAME_COLUMNS.getOrDefault(name, name))
                : -1;
    }
}
