package hushcount.cli.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;

/** Gives Protobuf's own JSON, under the schema's names for the fields. */
final class ProtobufTranscoder implements Transcoder {
    // An enum's first value is never written, and is often the one that a user selects by.
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer()
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .omittingInsignificantWhitespace();

    private final FileDescriptor file;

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
    public byte[] toJson(byte[] record, int from) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(record, from, record.length - from);
        return PRINTER.print(DynamicMessage.parseFrom(readType(in), in)).getBytes(UTF_8);
    }

    /** The payload starts with the path to its type through the file's nested ones. An empty path means the first. */
    private Descriptor readType(CodedInputStream in) throws IOException {
        int steps = in.readSInt32();
        Descriptor type = file.getMessageTypes().get(steps == 0 ? 0 : in.readSInt32());
        for (int step = 1; step < steps; step++) {
            type = type.getNestedTypes().get(in.readSInt32());
        }
        return type;
    }
}
