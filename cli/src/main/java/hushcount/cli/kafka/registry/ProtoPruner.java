package hushcount.cli.kafka.registry;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import hushcount.formats.input.Wanted;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Cuts an encoded message down to its wanted paths, so that nothing else in it can keep it from being read. */
final class ProtoPruner {
    private static final String WELL_KNOWN = "google.protobuf";
    /** In JSON their fields have no names, so a path goes straight through them. */
    private static final Set<String> NAMELESS =
            Set.of(WELL_KNOWN + ".Struct", WELL_KNOWN + ".Value", WELL_KNOWN + ".ListValue");

    private ProtoPruner() {}

    static boolean isWellKnown(FileDescriptor file) {
        return file.getPackage().equals(WELL_KNOWN);
    }

    static boolean lacksType(FieldDescriptor field) {
        return field.getType() == FieldDescriptor.Type.MESSAGE
                && field.getMessageType().isPlaceholder();
    }

    private static void requireType(FieldDescriptor field, Wanted inside) throws RegistryRecords.NoSchema {
        if (lacksType(field)) {
            throw new RegistryRecords.NoType(field.getName(), inside);
        }
    }

    static ByteString prune(Descriptor type, ByteString message, Wanted wanted) throws IOException {
        boolean nameless = NAMELESS.contains(type.getFullName());
        if (!nameless && isWellKnown(type.getFile())) {
            return message;
        }
        // Also if the message leaves the field out, as it does an enum's first value. No path leads into an enum.
        for (FieldDescriptor field : type.getFields()) {
            if (wanted.named(field.getName()).isValue()) {
                requireType(field, wanted.named(field.getName()));
            }
        }
        ByteString.Output pruned = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(pruned, 0);
        CodedInputStream in = message.newCodedInput();
        Map<FieldDescriptor, Integer> items = new HashMap<>();
        for (int start = 0, tag = in.readTag(); tag != 0; start = in.getTotalBytesRead(), tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            Wanted inside = field == null || nameless ? wanted : wanted.named(field.getName());
            if (field == null || inside.isNothing()) {
                skip(in, tag);
                continue;
            }
            requireType(field, inside);
            if (!fits(field, tag)) {
                throw new IOException(field.getName() + " is of another type");
            } else if (!isDelimited(field)) {
                skip(in, tag);
                out.writeRawBytes(message.substring(start, in.getTotalBytesRead()));
            } else if (field.isMapField()) {
                pruneEntry(field, in.readBytes(), inside, out);
            } else {
                Wanted item = field.isRepeated() ? inside.at(items.merge(field, 1, Integer::sum) - 1) : inside;
                out.writeBytes(field.getNumber(), pruneValue(field, in.readBytes(), item));
            }
        }
        out.flush();
        return pruned.toByteString();
    }

    /** Whether the type has each of the message's fields, in the form that the message has it in. */
    static boolean fits(Descriptor type, ByteString message) throws IOException {
        CodedInputStream in = message.newCodedInput();
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || !fits(field, tag)) {
                return false;
            }
            skip(in, tag);
        }
        return true;
    }

    private static boolean fits(FieldDescriptor field, int tag) {
        int form = WireFormat.getTagWireType(tag);
        return form == field.getLiteType().getWireType()
                || (form == WireFormat.WIRETYPE_LENGTH_DELIMITED && field.isPackable());
    }

    private static boolean isDelimited(FieldDescriptor field) {
        return field.getLiteType().getWireType() == WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }

    private static void skip(CodedInputStream in, int tag) throws IOException {
        if (!in.skipField(tag)) {
            throw new IOException("a group ends that never began");
        }
    }

    /** An item that is not wanted keeps its place, empty. */
    private static ByteString pruneValue(FieldDescriptor field, ByteString value, Wanted wanted) throws IOException {
        if (wanted.isNothing()) {
            return ByteString.EMPTY;
        }
        // In proto2 decoding would quietly replace the bytes, and so merge different ids.
        if (field.getType() == FieldDescriptor.Type.STRING && !value.isValidUtf8()) {
            throw new IOException(field.getName() + " is not valid UTF-8");
        }
        return field.getType() == FieldDescriptor.Type.MESSAGE ? prune(field.getMessageType(), value, wanted) : value;
    }

    private static void pruneEntry(FieldDescriptor map, ByteString entry, Wanted wanted, CodedOutputStream out)
            throws IOException {
        FieldDescriptor key = map.getMessageType().findFieldByNumber(1);
        FieldDescriptor value = map.getMessageType().findFieldByNumber(2);
        UnknownFieldSet parts = UnknownFieldSet.parseFrom(entry);
        Wanted inside = wanted.named(
                isDelimited(key)
                        ? lastOf(parts, key).toStringUtf8()
                        : DynamicMessage.parseFrom(
                                        map.getMessageType(),
                                        parts.toBuilder()
                                                .clearField(value.getNumber())
                                                .build()
                                                .toByteString())
                                .getField(key)
                                .toString());
        if (inside.isNothing()) {
            return;
        }
        UnknownFieldSet.Builder kept = parts.toBuilder();
        if (isDelimited(value)) {
            kept.clearField(value.getNumber())
                    .mergeLengthDelimitedField(value.getNumber(), pruneValue(value, lastOf(parts, value), inside));
        }
        out.writeBytes(map.getNumber(), kept.build().toByteString());
    }

    private static ByteString lastOf(UnknownFieldSet parts, FieldDescriptor field) {
        var values = parts.getField(field.getNumber()).getLengthDelimitedList();
        return values.isEmpty() ? ByteString.EMPTY : values.getLast();
    }
}
