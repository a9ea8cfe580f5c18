package hushcount.cli.kafka.registry;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.util.List;
import java.util.stream.Stream;

/**
 * Links a schema so that a field which is not read cannot cost a record. No field is required, since the unread ones are cut
 * out before parsing, and none needs an import that the registry lacks.
 */
final class ProtoLinker {
    private ProtoLinker() {}

    static FileDescriptor link(FileDescriptorProto.Builder file, List<FileDescriptor> imports)
            throws DescriptorValidationException {
        List<FieldDescriptorProto.Builder> fields =
                declaredIn(file.getMessageTypeBuilderList()).toList();
        fields.forEach(ProtoLinker::loosen);

        // An unknown enum passes for a message, which may have no default. Only linking tells which are unknown.
        FileDescriptorProto.Builder withoutDefaults = file.build().toBuilder();
        declaredIn(withoutDefaults.getMessageTypeBuilderList())
                .forEach(FieldDescriptorProto.Builder::clearDefaultValue);
        List<FieldDescriptor> linked =
                linkedIn(build(withoutDefaults, imports).getMessageTypes()).toList();
        for (int index = 0; index < fields.size(); index++) {
            if (linked.get(index).getType() == FieldDescriptor.Type.MESSAGE) {
                fields.get(index).clearDefaultValue();
            }
        }
        return build(file, imports);
    }

    private static void loosen(FieldDescriptorProto.Builder field) {
        if (field.getLabel() == FieldDescriptorProto.Label.LABEL_REQUIRED) {
            field.setLabel(FieldDescriptorProto.Label.LABEL_OPTIONAL);
        }
        if (field.getType() == FieldDescriptorProto.Type.TYPE_ENUM) {
            // Else an unknown one would get made-up values. A parser takes packed ones whatever the options say.
            field.clearType().clearOptions();
        }
    }

    private static FileDescriptor build(FileDescriptorProto.Builder file, List<FileDescriptor> imports)
            throws DescriptorValidationException {
        return FileDescriptor.buildFrom(file.build(), imports.toArray(FileDescriptor[]::new), true);
    }

    private static Stream<FieldDescriptorProto.Builder> declaredIn(List<DescriptorProto.Builder> types) {
        return types.stream()
                .flatMap(type -> Stream.concat(
                        type.getFieldBuilderList().stream(), declaredIn(type.getNestedTypeBuilderList())));
    }

    /** In the order of {@link #declaredIn}. */
    private static Stream<FieldDescriptor> linkedIn(List<Descriptor> types) {
        return types.stream()
                .flatMap(type -> Stream.concat(type.getFields().stream(), linkedIn(type.getNestedTypes())));
    }
}
