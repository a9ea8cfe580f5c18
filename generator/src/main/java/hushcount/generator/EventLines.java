package hushcount.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;

/** Writes events as lines of NDJSON or CSV, all of one length, by filling in a template. Use one for each thread. */
public final class EventLines {
    /** A text format that the cluster takes. */
    public enum Format {
        NDJSON(
                "",
                "{\"event_id\":\"%s\",\"user\":\"%s\",\"track\":\"%s\",\"region\":\"%s\",\"type\":\"%s\",\"time\":\"%s\"}\n"),
        CSV("event_id,user,track,region,type,time\n", "%s,%s,%s,%s,%s,%s\n");

        private final String header;
        private final String template;

        Format(String header, String template) {
            this.header = header;
            this.template = template;
        }

        /** What a file has before its first event. */
        public byte[] header() {
            return header.getBytes(US_ASCII);
        }
    }

    private static final int DAY_MILLIS = 86_400_000;
    private static final String TIME_TEMPLATE = "0000-00-00T00:00:00.000Z";
    private static final int[] TEXT_OFFSETS = {
        EventText.ID_OFFSET,
        EventText.USER_OFFSET,
        EventText.TRACK_OFFSET,
        EventText.REGION_OFFSET,
        EventText.TYPE_OFFSET,
        EventText.LENGTH
    };
    private static final int TEXT_FIELDS = TEXT_OFFSETS.length - 1;

    private final EventText text;
    private final byte[] line;
    private final int[] lineOffsets = new int[TEXT_FIELDS];
    private final int timeOffset;
    private long day = Long.MIN_VALUE;

    public EventLines(Model model, Format format) {
        text = new EventText(model);
        String[] between = format.template.split("%s", -1);
        StringBuilder blank = new StringBuilder(between[0]);
        for (int field = 0; field < TEXT_FIELDS; field++) {
            lineOffsets[field] = blank.length();
            blank.repeat(' ', TEXT_OFFSETS[field + 1] - TEXT_OFFSETS[field]).append(between[field + 1]);
        }
        timeOffset = blank.length();
        line = blank.append(TIME_TEMPLATE)
                .append(between[TEXT_FIELDS + 1])
                .toString()
                .getBytes(US_ASCII);
    }

    public int lineLength() {
        return line.length;
    }

    /** Returns the event's line, in an array that the next call overwrites. */
    public byte[] line(Event event) {
        byte[] fields = text.spell(event);
        for (int field = 0; field < TEXT_FIELDS; field++) {
            int from = TEXT_OFFSETS[field];
            System.arraycopy(fields, from, line, lineOffsets[field], TEXT_OFFSETS[field + 1] - from);
        }
        long eventDay = Math.floorDiv(event.timeMillis, DAY_MILLIS);
        if (eventDay != day) {
            day = eventDay;
            LocalDate date = LocalDate.ofEpochDay(day);
            digits(0, 4, date.getYear());
            digits(5, 2, date.getMonthValue());
            digits(8, 2, date.getDayOfMonth());
        }
        int millis = Math.floorMod(event.timeMillis, DAY_MILLIS);
        digits(11, 2, millis / 3_600_000);
        digits(14, 2, millis / 60_000 % 60);
        digits(17, 2, millis / 1000 % 60);
        digits(20, 3, millis % 1000);
        return line;
    }

    private void digits(int place, int count, int value) {
        int rest = value;
        for (int digit = count - 1; digit >= 0; digit--) {
            line[timeOffset + place + digit] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
    }
}
