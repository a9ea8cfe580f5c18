package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The names wanted in one object, or the indexes in one array. */
public final class Wanted {
    static final Wanted NOTHING = new Wanted();

    private final Map<String, Wanted> inside = new HashMap<>();
    int source = EventLayout.UNREAD;

    Wanted() {}

    public Wanted named(String name) {
        return inside.getOrDefault(name, NOTHING);
    }

    /** The same for a name in UTF-8. */
    Wanted named(byte[] bytes, int from, int to) {
        return inside.isEmpty() ? NOTHING : named(new String(bytes, from, to - from, UTF_8));
    }

    public Wanted at(long index) {
        return inside.isEmpty() ? NOTHING : named(Long.toString(index));
    }

    /** Whether the value itself is read, and not just something inside it. */
    public boolean isValue() {
        return source != EventLayout.UNREAD;
    }

    /** Whether neither the value nor anything inside it is read. */
    public boolean isNothing() {
        return source == EventLayout.UNREAD && inside.isEmpty();
    }

    /** The layout's sources that are this value, or inside it. */
    public IntStream sources() {
        return IntStream.concat(
                isValue() ? IntStream.of(source) : IntStream.empty(),
                inside.values().stream().flatMapToInt(Wanted::sources));
    }

    /** Each dot is either part of a name or a step into an object or array. */
    void add(String path, int source) {
        inside.computeIfAbsent(path, _ -> new Wanted()).source = source;
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
            inside.computeIfAbsent(path.substring(0, dot), _ -> new Wanted()).add(path.substring(dot + 1), source);
        }
    }
}
