package hushcount.generator.load;

import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.Model;
import java.util.Arrays;

/** Spelt events, as an application holds them just before it calls a client library. */
public final class TextBatch {
    private final EventText text;
    private byte[] bytes = new byte[Sender.MOST_EVENTS * EventText.LENGTH];
    private long[] times = new long[Sender.MOST_EVENTS];
    private int size;

    public TextBatch(Model model) {
        text = new EventText(model);
    }

    public void add(Event event) {
        if (size == times.length) {
            bytes = Arrays.copyOf(bytes, start(2 * size));
            times = Arrays.copyOf(times, 2 * size);
        }
        System.arraycopy(text.spell(event), 0, bytes, start(size), EventText.LENGTH);
        times[size++] = event.timeMillis();
    }

    public int size() {
        return size;
    }

    public byte[] bytes() {
        return bytes;
    }

    /** Where an event's fields begin; {@link EventText}'s offsets count from here. */
    public int start(int event) {
        return event * EventText.LENGTH;
    }

    public long timeMillis(int event) {
        return times[event];
    }

    public void clear() {
        size = 0;
    }
}
