package hushcount.formats.input;

import hushcount.formats.Json;
import hushcount.formats.input.ParsedEvent.Value;
import hushcount.wire.EventRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.async.ByteArrayFeeder;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads one JSON object at a time, such as a line or a Kafka record. Jackson's push parser is fed one record and can
 * never read into the next, and it is kept from record to record, so a good record allocates nothing.
 */
public final class JsonEventParser {
    public static final int MOST_DEPTH = 64;

    /** A factory and its parsers remember the names that they meet, so a record with a longer one gets a factory of its own. */
    private static final int MOST_REMEMBERED_NAME_BYTES = 1024;

    private static final JsonFactory FACTORY = factoryForNamesUpTo(MOST_REMEMBERED_NAME_BYTES);
    private static final byte[] MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final byte[] LINE_END = {'\n'};
    private static final String HALF_A_PAIR = "is not valid Unicode: it has half of a surrogate pair";
    private static final int MOST_ITEMS = 1000;
    private static final int MOST_MESSAGE_CHARS = 160;
    private static final int REGISTRY_PREFIX_BYTES = 5;

    /** The record is not one whole JSON object. */
    private static final class Malformed extends Exception {
        private static final long serialVersionUID = 1;

        Malformed(String reason) {
            super(reason, null, false, false);
        }
    }

    private final EventLayout layout;
    private final ParsedEvent event;
    private final PlainObjects plain;
    private final LooseNames looseNames;
    private JsonParser parser = newParser(FACTORY);

    public JsonEventParser(EventLayout layout) {
        this.layout = layout;
        event = new ParsedEvent(layout);
        plain = new PlainObjects(layout);
        looseNames = new LooseNames(layout, event);
    }

    public ParsedEvent parse(byte[] record) {
        return parse(record, 0, record.length, 0);
    }

    ParsedEvent parse(byte[] bytes, int start, int to, long line) {
        // Jackson takes a mark only before the first record that it is fed.
        int from = Arrays.equals(bytes, start, Math.min(to, start + MARK.length), MARK, 0, MARK.length)
                ? start + MARK.length
                : start;
        event.begin(line);
        event.setRaw(bytes, start, to);
        if (to - from > REGISTRY_PREFIX_BYTES && bytes[from] == 0) {
            event.refuse("the record starts with a zero byte, as a schema registry's five leading bytes do, and is not"
                    + " plain JSON. For a topic, give --schema-registry");
            return event;
        }
        // Jackson lets overlong encodings through, and they would give one id two spellings.
        if (!EventRules.isWellFormed(bytes, from, to - from)) {
            event.refuse("the text is not valid UTF-8");
            return event;
        }
        try {
            try {
                if (layout.listsKeys() || !plain.read(bytes, from, to, event)) {
                    event.begin(line);
                    event.setRaw(bytes, start, to);
                    readRecord(bytes, from, to);
                }
                finish();
                explainMissing(FACTORY, bytes, from, to);
            } catch (StreamConstraintsException longName) {
                event.begin(line);
                event.setRaw(bytes, start, to);
                readWithLongNames(bytes, from, to);
            }
        } catch (Malformed e) {
            startOver(String.valueOf(e.getMessage()));
        } catch (JacksonException e) {
            String message = Json.explain(e).replaceAll("\\p{Cntrl}", "?");
            startOver("malformed JSON: " + message.substring(0, Math.min(message.length(), MOST_MESSAGE_CHARS)));
        }
        return event;
    }

    private void readWithLongNames(byte[] bytes, int from, int to) throws Malformed {
        JsonFactory own = factoryForNamesUpTo(EventReader.MOST_RECORD_BYTES);
        parser = newParser(own);
        readRecord(bytes, from, to);
        parser = newParser(FACTORY);
        finish();
        explainMissing(own, bytes, from, to);
    }

    /** JSON's text is taken as it stands, except that "77.0" beside 77 would give one listener two budgets. */
    private void finish() {
        for (int source : layout.choices[EventLayout.USER_PART]) {
            Value user = event.value(source);
            String fault = Alteration.hasFraction(user) ? CsvCells.checkAlteration(user, layout, source) : null;
            if (fault != null) {
                event.refuse(source, fault);
            }
        }
        event.finish();
    }

    /** For a person at a command line, shows what the record has in place of a source. */
    private void explainMissing(JsonFactory factory, byte[] bytes, int from, int to) {
        int source = layout.timeFormat().hasOptions() ? event.missingSource() : EventLayout.UNREAD;
        if (source == EventLayout.UNREAD) {
            return;
        }
        List<String> names = new ArrayList<>();
        String advice = layout.adviceIfMissing(source);
        try (JsonParser members = factory.createParser(ObjectReadContext.empty(), bytes, from, to - from)) {
            members.nextToken();
            while (members.nextToken() == JsonToken.PROPERTY_NAME) {
                names.add(members.currentName());
                if (members.nextToken() == JsonToken.START_ARRAY && Collections.disjoint(names, layout.sources())) {
                    advice = ". If the events are inside \"" + Excerpts.of(names.getLast())
                            + "\", send that array alone";
                }
                members.skipChildren();
            }
        }
        event.explain((names.isEmpty() ? "" : "; the record has " + Excerpts.ofNames(names)) + advice);
    }

    ParsedEvent tooLong(long line) {
        event.begin(line);
        event.refuse(EventReader.TOO_LONG);
        return event;
    }

    private void readRecord(byte[] bytes, int from, int to) throws Malformed {
        ByteArrayFeeder feeder = (ByteArrayFeeder) parser.nonBlockingInputFeeder();
        feeder.feedInput(bytes, from, to);
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new Malformed("an event must be a JSON object");
        }
        looseNames.beginRecord();
        readObject(layout.paths(), 1);
        looseNames.endRecord();
        if (parser.nextToken() == JsonToken.NOT_AVAILABLE) {
            // A line end completes or breaks any token that the record left half begun.
            feeder.feedInput(LINE_END, 0, 1);
            if (parser.nextToken() == JsonToken.NOT_AVAILABLE) {
                return;
            }
        }
        throw new Malformed(
                "malformed JSON: more follows the event's closing brace; several events cannot share one line");
    }

    private void readObject(Wanted wanted, int depth) throws Malformed {
        while (next() != JsonToken.END_OBJECT) {
            String name = parser.currentName();
            if (layout.listsKeys() && depth == 1 && (name.equals("stddev") || name.equals("movement_low"))) {
                event.noteFromAnswer();
            }
            JsonToken token = next();
            read(
                    layout.listsKeys() && depth == 1
                            ? looseNames.member(name, token == JsonToken.VALUE_NULL)
                            : wanted.named(name),
                    token,
                    depth);
        }
    }

    private void read(Wanted wanted, JsonToken token, int depth) throws Malformed {
        boolean isList = token == JsonToken.START_ARRAY
                && wanted.source != EventLayout.UNREAD
                && layout.takesArray(wanted.source);
        if (wanted.source != EventLayout.UNREAD && !isList) {
            take(wanted.source, token);
        } else if (token == JsonToken.VALUE_STRING) {
            looseNames.passOver(parser);
        }
        if (!token.isStructStart()) {
            return;
        }
        if (depth == MOST_DEPTH) {
            throw new Malformed("the JSON is nested more than " + MOST_DEPTH + " deep");
        }
        if (token == JsonToken.START_OBJECT) {
            readObject(wanted, depth + 1);
        } else {
            if (isList) {
                event.open(wanted.source).items = new ArrayList<>();
            }
            int index = 0;
            for (JsonToken item = next(); item != JsonToken.END_ARRAY; item = next()) {
                if (isList) {
                    takeItem(wanted.source, item);
                }
                read(wanted.at(index++), item, depth + 1);
            }
        }
    }

    private JsonToken next() throws Malformed {
        JsonToken token = parser.nextToken();
        if (token == JsonToken.NOT_AVAILABLE) {
            throw new Malformed("malformed JSON: the event ends before its closing brace");
        }
        return token;
    }

    private void take(int source, JsonToken token) {
        Value value = event.open(source);
        boolean fractionalTime = token == JsonToken.VALUE_NUMBER_FLOAT && event.isTime(source);
        boolean flag = token.isBoolean() && layout.takesFlag(source);
        if (token == JsonToken.VALUE_NULL) {
            event.setNull(source);
        } else if (token != JsonToken.VALUE_STRING && token != JsonToken.VALUE_NUMBER_INT && !fractionalTime && !flag) {
            event.refuse(source, "must be text or an integer");
        } else if (!encode(parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength(), value)) {
            event.refuse(source, HALF_A_PAIR);
        }
    }

    private void takeItem(int source, JsonToken token) {
        Value item = new Value();
        List<String> items = event.itemsOf(source);
        if (token == JsonToken.VALUE_NULL) {
            return;
        } else if (token != JsonToken.VALUE_STRING && token != JsonToken.VALUE_NUMBER_INT) {
            event.refuse(source, "must be text, or an array of texts");
        } else if (!encode(parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength(), item)) {
            event.refuse(source, HALF_A_PAIR);
        } else if (item.length > ParsedEvent.MOST_VALUE_BYTES || items.size() == MOST_ITEMS) {
            event.refuse(source, "may have 1,000 elements of 1,024 bytes at most");
        } else {
            items.add(item.toString());
        }
    }

    /** Stops just past the length limit. False for a lone surrogate. */
    private static boolean encode(char[] chars, int from, int count, Value value) {
        byte[] out = value.bytes;
        int length = 0;
        for (int at = from, end = from + count; at < end && length <= ParsedEvent.MOST_VALUE_BYTES; at++) {
            int c = chars[at];
            if (c < 0x80) {
                out[length++] = (byte) c;
                continue;
            }
            c = Character.codePointAt(chars, at, end);
            if (Character.getType(c) == Character.SURROGATE) {
                return false;
            }
            at += Character.charCount(c) - 1;
            int tail = c < 0x800 ? 1 : c < 0x10000 ? 2 : 3;
            out[length++] = (byte) ((0xFF80 >> tail) | (c >> (6 * tail)));
            while (--tail >= 0) {
                out[length++] = (byte) (0x80 | ((c >> (6 * tail)) & 0x3F));
            }
        }
        value.length = length;
        return true;
    }

    private void startOver(String reason) {
        event.overrule(reason);
        parser = newParser(FACTORY);
    }

    private static JsonParser newParser(JsonFactory factory) {
        return factory.createNonBlockingByteArrayParser(ObjectReadContext.empty());
    }

    private static JsonFactory factoryForNamesUpTo(int mostBytes) {
        return JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNumberLength(EventReader.MOST_RECORD_BYTES)
                        .maxNameLength(mostBytes)
                        .build())
                .build();
    }
}
