package hushcount.cli.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.Value;
import com.google.protobuf.WrappersProto;
import com.google.protobuf.util.JsonFormat;
import hushcount.formats.input.Wanted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Gives Protobuf's own JSON, under the schema's names for the fields. */
final class ProtobufTranscoder implements Transcoder {
    // An enum's first value is never written, and is often the one that a user selects by.
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer()
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .omittingInsignificantWhitespace();

    private static final double FIRST_INEXACT_DOUBLE = 0x1p53;

    private final FileDescriptor file;
    private final Map<Selection, Optional<PlainMessages>> shortCuts = new ConcurrentHashMap<>();

    private record Selection(Descriptor type, Wanted wanted) {}

    /** Takes the text of each file, by its name and after those that it imports. */
    ProtobufTranscoder(SequencedMap<String, String> schemas) throws IOException {
        // Registries need not hold these.
        List<FileDescriptor> files = new ArrayList<>(List.of(
                TimestampProto.getDescriptor(),
                DurationProto.getDescriptor(),
                WrappersProto.getDescriptor(),
                StructProto.getDescriptor()));
        for (var schema : schemas.entrySet()) {
            if (files.stream().anyMatch(known -> known.getName().equals(schema.getKey()))) {
                continue;
            }
            try {
                files.add(ProtoFiles.parse(schema.getKey(), schema.getValue(), files));
            } catch (DescriptorValidationException e) {
                throw new IOException(e.getMessage(), e);
            }
        }
        file = files.getLast();
    }

    @Override
    public byte[] toJson(byte[] record, int from, Wanted wanted) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(record, from, record.length - from);
        List<Descriptor> types = readTypes(in);
        int start = from + in.getTotalBytesRead();
        Optional<byte[]> plain = types.size() != 1
                ? Optional.empty()
                : shortCuts
                        .computeIfAbsent(
                                new Selection(types.getFirst(), wanted),
                                each -> PlainMessages.of(each.type, each.wanted))
                        .flatMap(messages -> messages.toJson(record, start));
        return plain.isPresent()
                ? plain.get()
                : print(types, ByteString.copyFrom(record, start, record.length - start), wanted);
    }

    /** Takes each type that the message may have. */
    static byte[] print(List<Descriptor> types, ByteString message, Wanted wanted) throws IOException {
        Set<String> readings = new HashSet<>();
        for (Descriptor type : types) {
            if (types.size() == 1 || ProtoPruner.fits(type, message)) {
                Message read = DynamicMessage.parseFrom(type, ProtoPruner.prune(type, message, wanted));
                readings.add(PRINTER.print(forPrinting(read)));
            }
        }
        if (readings.size() > 1) {
            throw new RegistryRecords.NoSchema(("its type may be %s or %s, since producers differ on whether a map"
                            + " counts among the nested types; declare the maps after them")
                    .formatted(types.getFirst().getFullName(), types.getLast().getFullName()));
        }
        return readings.stream()
                .findAny()
                .orElseThrow(() -> new IOException("it names no type that fits it"))
                .getBytes(UTF_8);
    }

    /**
     * The payload starts with the path to its type through the file's nested ones. An empty path means the first. Some
     * producers count the types that maps imply, and some only those of the text, so a path may have two meanings.
     */
    private List<Descriptor> readTypes(CodedInputStream in) throws IOException {
        int steps = in.readSInt32();
        Descriptor outer = file.getMessageTypes().get(steps == 0 ? 0 : in.readSInt32());
        if (steps <= 1) {
            return List.of(outer);
        }
        Optional<Descriptor> byText = Optional.of(outer);
        Optional<Descriptor> byProtoc = byText;
        for (int step = 1; step < steps; step++) {
            int index = in.readSInt32();
            byText = byText.flatMap(type -> type.getNestedTypes().stream()
                    .filter(nested -> !ProtoFiles.isImplied(nested))
                    .skip(index)
                    .findFirst());
            byProtoc = byProtoc.flatMap(
                    type -> type.getNestedTypes().stream().skip(index).findFirst());
        }
        return Stream.concat(byText.stream(), byProtoc.stream())
                .filter(type -> !ProtoFiles.isImplied(type))
                .distinct()
                .toList();
    }

    /** The printer leaves out a proto2 field that is unset, even if the schema gives it a value. */
    private static Message forPrinting(Message message) {
        Message.Builder filled = message.toBuilder();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            boolean nests = field.getType() == FieldDescriptor.Type.MESSAGE;
            if (field.isRepeated()) {
                for (int item = 0; nests && item < message.getRepeatedFieldCount(field); item++) {
                    filled.setRepeatedField(field, item, forPrinting((Message) message.getRepeatedField(field, item)));
                }
            } else if (nests && message.hasField(field)) {
                filled.setField(field, forPrinting((Message) message.getField(field)));
            } else if (field.hasDefaultValue() && field.getContainingOneof() == null) {
                filled.setField(field, message.getField(field));
            }
        }
        if (message.getDescriptorForType().equals(Value.getDescriptor())) {
            spellWholeNumber(filled);
        }
        return filled.build();
    }

    /** A Struct has only doubles, and the printer would write the id 77 as 77.0. */
    private static void spellWholeNumber(Message.Builder value) {
        FieldDescriptor field = Value.getDescriptor().findFieldByNumber(Value.NUMBER_VALUE_FIELD_NUMBER);
        double number = (Double) value.getField(field);
        if (value.hasField(field) && number == Math.rint(number) && Math.abs(number) < FIRST_INEXACT_DOUBLE) {
            value.setField(
                    Value.getDescriptor().findFieldByNumber(Value.STRING_VALUE_FIELD_NUMBER),
                    Long.toString((long) number));
        }
    }
}
