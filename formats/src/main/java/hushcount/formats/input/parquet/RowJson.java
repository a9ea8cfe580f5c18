package hushcount.formats.input.parquet;

import java.util.Arrays;
import org.apache.parquet.io.api.Converter;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.io.api.RecordMaterializer;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/**
 * Writes a row's structs and maps as JSON's objects, and its lists as arrays. The library calls the converters in the schema's order,
 * and says nothing of a null. So each converter first tells its parent that it has a value, and the parent writes the nulls between.
 */
final class RowJson extends RecordMaterializer<Boolean> {
    private final ValueJson values;
    private final JsonGenerator json;
    private final GroupConverter root;

    RowJson(GroupType schema, ValueJson values, JsonGenerator json) {
        this.values = values;
        this.json = json;
        root = new Struct(schema, () -> {});
    }

    @Override
    public GroupConverter getRootConverter() {
        return root;
    }

    /** The row has been written. The library takes null for one that was filtered out. */
    @Override
    public Boolean getCurrentRecord() {
        return true;
    }

    private Converter converter(Type type, Runnable announce) {
        if (type.isPrimitive()) {
            return values.converter(type.asPrimitiveType(), announce);
        }
        GroupType group = type.asGroupType();
        if (group.getFieldCount() != 1 || !group.getType(0).isRepetition(Type.Repetition.REPEATED)) {
            return new Struct(group, announce);
        }
        Type repeated = group.getType(0);
        return switch (group.getLogicalTypeAnnotation()) {
            case ListLogicalTypeAnnotation _ ->
                new Enclosure(element(repeated, group.getName()), announce, json::writeStartArray, json::writeEndArray);
            case MapLogicalTypeAnnotation _, MapKeyValueTypeAnnotation _
            when isEntry(repeated) ->
                new Enclosure(
                        new Entry(repeated.asGroupType()), announce, json::writeStartObject, json::writeEndObject);
            case null, default -> new Struct(group, announce);
        };
    }

    /** By the format's rules for older lists, in which the repeated field is the element itself. */
    private Converter element(Type repeated, String listName) {
        boolean isElement = repeated.isPrimitive()
                || repeated.asGroupType().getFieldCount() != 1
                || repeated.asGroupType().getType(0).isRepetition(Type.Repetition.REPEATED)
                || repeated.getName().equals("array")
                || repeated.getName().equals(listName + "_tuple");
        return isElement
                ? converter(repeated, () -> {})
                : new Slot(repeated.asGroupType().getType(0));
    }

    private static boolean isEntry(Type repeated) {
        return !repeated.isPrimitive()
                && repeated.asGroupType().getFieldCount() == 2
                && repeated.asGroupType().getType(0).isPrimitive()
                && repeated.asGroupType().getType(0).isRepetition(Type.Repetition.REQUIRED)
                && ValueJson.isText(repeated.asGroupType().getType(0).asPrimitiveType());
    }

    private final class Struct extends GroupConverter {
        private final Runnable announce;
        private final SerializedString[] names;
        private final boolean[] isRepeated;
        private final Converter[] fields;
        /** The last field whose name has been written. */
        private int reached;

        Struct(GroupType type, Runnable announce) {
            this.announce = announce;
            names = new SerializedString[type.getFieldCount()];
            isRepeated = new boolean[names.length];
            fields = new Converter[names.length];
            Arrays.setAll(fields, field -> converter(type.getType(field), () -> reach(field)));
            for (int field = 0; field < names.length; field++) {
                names[field] = new SerializedString(type.getFieldName(field));
                isRepeated[field] = type.getType(field).isRepetition(Type.Repetition.REPEATED);
            }
        }

        private void reach(int field) {
            if (field == reached) {
                return;
            }
            if (reached >= 0 && isRepeated[reached]) {
                json.writeEndArray();
            }
            while (++reached < field) {
                json.writeName(names[reached]).writeNull();
            }
            if (field < names.length) {
                json.writeName(names[field]);
                if (isRepeated[field]) {
                    json.writeStartArray();
                }
            }
        }

        @Override
        public Converter getConverter(int field) {
            return fields[field];
        }

        @Override
        public void start() {
            announce.run();
            json.writeStartObject();
            reached = -1;
        }

        @Override
        public void end() {
            reach(names.length);
            json.writeEndObject();
        }
    }

    /** A list or a map. */
    private static final class Enclosure extends GroupConverter {
        private final Converter member;
        private final Runnable announce;
        private final Runnable open;
        private final Runnable close;

        Enclosure(Converter member, Runnable announce, Runnable open, Runnable close) {
            this.member = member;
            this.announce = announce;
            this.open = open;
            this.close = close;
        }

        @Override
        public Converter getConverter(int field) {
            return member;
        }

        @Override
        public void start() {
            announce.run();
            open.run();
        }

        @Override
        public void end() {
            close.run();
        }
    }

    /** A place in a list, which holds a value or a null. */
    private class Slot extends GroupConverter {
        private final Converter value;
        private boolean isFilled;

        Slot(Type type) {
            value = converter(type, () -> isFilled = true);
        }

        @Override
        public Converter getConverter(int field) {
            return value;
        }

        @Override
        public void start() {
            isFilled = false;
        }

        @Override
        public void end() {
            if (!isFilled) {
                json.writeNull();
            }
        }
    }

    /** A map's key, and the place for its value. */
    private final class Entry extends Slot {
        private final Converter key = values.nameConverter();

        Entry(GroupType type) {
            super(type.getType(1));
        }

        @Override
        public Converter getConverter(int field) {
            return field == 0 ? key : super.getConverter(field);
        }
    }
}
