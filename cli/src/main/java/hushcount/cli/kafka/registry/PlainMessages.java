package hushcount.cli.kafka.registry;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.Timestamp;
import com.google.protobuf.WireFormat;
import com.google.protobuf.util.Timestamps;
import hushcount.formats.input.Wanted;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/**
 * Writes the wanted fields of the usual Protobuf message straight from its bytes: single texts, whole numbers, flags, enums, timestamps and
 * messages of those. It never judges a message: whatever else it meets is left to the library, which takes several times as long.
 */
final class PlainMessages {
    private final Field[] fields;

    /** The names that are not wanted. A message about a missing field lists the outermost ones. */
    private final List<SerializedString> otherNames;

    /**
     * @param rivals a bit for each wanted field that this one would replace or be merged with: itself, and those of its oneof
     * @param inside null unless it is a message other than a timestamp
     */
    private record Field(
            FieldDescriptor descriptor,
            int number,
            SerializedString name,
            long rivals,
            @Nullable PlainMessages inside) {}

    private PlainMessages(Descriptor type, Wanted wanted) throws IOException {
        List<FieldDescriptor> read = type.getFields().stream()
                .filter(field -> !wanted.named(field.getName()).isNothing())
                .toList();
        require(!ProtoPruner.isWellKnown(type.getFile()) && read.size() <= Long.SIZE);
        List<Field> planned = new ArrayList<>();
        for (FieldDescriptor field : read) {
            require(isPlain(field));
            boolean nests = field.getType() == FieldDescriptor.Type.MESSAGE
                    && !field.getMessageType().equals(Timestamp.getDescriptor());
            planned.add(new Field(
                    field,
                    field.getNumber(),
                    new SerializedString(field.getName()),
                    rivalsOf(field, read),
                    nests ? new PlainMessages(field.getMessageType(), wanted.named(field.getName())) : null));
        }
        fields = planned.toArray(Field[]::new);
        otherNames = type.getFields().stream()
                .filter(field -> !read.contains(field))
                .map(field -> new SerializedString(field.getName()))
                .toList();
    }

    /** Empty if what is wanted of this type is not plain. */
    static Optional<PlainMessages> of(Descriptor type, Wanted wanted) {
        try {
            return Optional.of(new PlainMessages(type, wanted));
        } catch (IOException notPlain) {
            return Optional.empty();
        }
    }

    /** Empty if the message, which fills the rest of the record, is unusual or damaged. */
    Optional<byte[]> toJson(byte[] record, int from) {
        try {
            return Optional.of(RecordJson.of(out -> {
                out.writeStartObject();
                copyFields(CodedInputStream.newInstance(record, from, record.length - from), out);
                otherNames.forEach(name -> out.writeName(name).writeNull());
                out.writeEndObject();
            }));
        } catch (IOException notPlain) {
            return Optional.empty();
        }
    }

    private static boolean isPlain(FieldDescriptor field) {
        return !field.isRepeated()
                && !field.hasDefaultValue()
                && !ProtoPruner.lacksType(field)
                && switch (field.getType()) {
                    case STRING, BOOL, INT32, INT64, UINT32, UINT64, MESSAGE -> true;
                    case ENUM -> !ProtoPruner.isWellKnown(field.getEnumType().getFile());
                    default -> false;
                };
    }

    private static long rivalsOf(FieldDescriptor field, List<FieldDescriptor> read) {
        OneofDescriptor oneof = field.getContainingOneof();
        return (oneof == null ? List.of(field) : oneof.getFields())
                .stream()
                        .filter(read::contains)
                        .mapToLong(rival -> 1L << read.indexOf(rival))
                        .sum();
    }

    private void copyFields(CodedInputStream in, JsonGenerator out) throws IOException {
        long seen = 0;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            int index = indexOf(WireFormat.getTagFieldNumber(tag));
            if (index < 0) {
                require(in.skipField(tag));
                continue;
            }
            Field field = fields[index];
            require((seen & field.rivals) == 0
                    && WireFormat.getTagWireType(tag)
                            == field.descriptor.getLiteType().getWireType());
            seen |= 1L << index;
            copyValue(field, in, out.writeName(field.name));
        }
        for (int index = 0; index < fields.length; index++) {
            if ((seen >>> index & 1) == 0 && !fields[index].descriptor.hasPresence()) {
                // Each plain type's default is encoded as one zero byte.
                copyValue(fields[index], CodedInputStream.newInstance(new byte[1]), out.writeName(fields[index].name));
            }
        }
    }

    private int indexOf(int number) {
        int index = fields.length - 1;
        while (index >= 0 && fields[index].number != number) {
            index--;
        }
        return index;
    }

    private static void copyValue(Field field, CodedInputStream in, JsonGenerator out) throws IOException {
        switch (field.descriptor.getType()) {
            case STRING -> out.writeString(in.readStringRequireUtf8());
            case BOOL -> out.writeBoolean(in.readBool());
            case INT32 -> out.writeNumber(in.readInt32());
            case UINT32 -> out.writeNumber(Integer.toUnsignedLong(in.readUInt32()));
            case INT64 -> out.writeString(Long.toString(in.readInt64()));
            case UINT64 -> out.writeString(Long.toUnsignedString(in.readUInt64()));
            case ENUM -> {
                EnumValueDescriptor value = field.descriptor.getEnumType().findValueByNumber(in.readEnum());
                require(value != null);
                out.writeString(value.getName());
            }
            default -> copyMessage(field.inside, in, out);
        }
    }

    private static void copyMessage(@Nullable PlainMessages inside, CodedInputStream in, JsonGenerator out)
            throws IOException {
        if (inside == null) {
            Timestamp time = in.readMessage(Timestamp.parser(), ExtensionRegistry.getEmptyRegistry());
            require(Timestamps.isValid(time));
            out.writeString(RecordJson.spell(Instant.ofEpochSecond(time.getSeconds(), time.getNanos())));
            return;
        }
        int outerLimit = in.pushLimit(in.readRawVarint32());
        inside.copyFields(in, out.writeStartObject());
        out.writeEndObject();
        in.popLimit(outerLimit);
    }

    private static void require(boolean isPlain) throws IOException {
        if (!isPlain) {
            throw new IOException("the message needs the library");
        }
    }
}
