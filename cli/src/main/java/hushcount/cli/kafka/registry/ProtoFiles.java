package hushcount.cli.kafka.registry;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes descriptors from what a registry serves: the text of a .proto file, or Base64 of its descriptor. Wire's own linker
 * wants each file's path to match its package, and a registry's files have no paths.
 */
final class ProtoFiles {
    private static final String IMPLIED = "__Implied";

    /** The text of a file has spaces, and braces or a semicolon. */
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/=\\r\\n]+");

    private ProtoFiles() {}

    /** A type that none of the imports has is read as a message without fields. */
    static FileDescriptor parse(String name, String schema, List<FileDescriptor> imports)
            throws DescriptorValidationException, InvalidProtocolBufferException {
        FileDescriptorProto.Builder file = BASE64.matcher(schema).matches() ? decode(schema) : describe(name, schema);
        file.setName(name);
        imports.forEach(each -> file.addDependency(each.getName()));
        return ProtoLinker.link(file, imports);
    }

    /** Python's and .NET's producers register this form, and Apicurio serves it back as it is. */
    private static FileDescriptorProto.Builder decode(String base64) throws InvalidProtocolBufferException {
        return FileDescriptorProto.parseFrom(Base64.getMimeDecoder().decode(base64)).toBuilder()
                .clearDependency()
                .clearPublicDependency()
                .clearWeakDependency();
    }

    private static FileDescriptorProto.Builder describe(String name, String text) {
        ProtoFileElement parsed = ProtoParser.Companion.parse(Location.get(name), text);
        Syntax syntax = Objects.requireNonNullElse(parsed.getSyntax(), Syntax.PROTO_2);
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder()
                .setPackage(Objects.toString(parsed.getPackageName(), ""))
                .setSyntax(syntax == Syntax.PROTO_3 ? "proto3" : "proto2");
        for (TypeElement type : parsed.getTypes()) {
            if (type instanceof MessageElement message) {
                describe(message, syntax, file.addMessageTypeBuilder());
            } else {
                describe((EnumElement) type, file.addEnumTypeBuilder());
            }
        }
        return file;
    }

    private static void describe(EnumElement parsed, EnumDescriptorProto.Builder type) {
        type.setName(parsed.getName());
        parsed.getConstants()
                .forEach(each -> type.addValueBuilder().setName(each.getName()).setNumber(each.getTag()));
    }

    private static void describe(MessageElement parsed, Syntax syntax, DescriptorProto.Builder type) {
        type.setName(parsed.getName());
        if (parsed.getOptions().stream()
                .anyMatch(option -> option.getName().equals("map_entry") && "true".equals(option.getValue()))) {
            type.getOptionsBuilder().setMapEntry(true);
        }
        describeNested(parsed, syntax, type);
        for (FieldElement field : parsed.getFields()) {
            if (field.getLabel() == Field.Label.OPTIONAL && syntax == Syntax.PROTO_3) {
                // As in protoc, a choice of one is what tells an absent value from a zero.
                addChoice("_" + field.getName(), List.of(field), type);
            } else {
                addField(field, type);
            }
        }
        for (OneOfElement choice : parsed.getOneOfs()) {
            addChoice(choice.getName(), choice.getFields(), type);
        }
    }

    /** In protoc's order, which is the text's, with a type for each map and group. */
    private static void describeNested(MessageElement parsed, Syntax syntax, DescriptorProto.Builder owner) {
        SortedMap<Location, DescriptorProto.Builder> types =
                new TreeMap<>(Comparator.comparingInt(Location::getLine).thenComparingInt(Location::getColumn));
        Function<Location, DescriptorProto.Builder> typeAt =
                place -> types.computeIfAbsent(place, _ -> DescriptorProto.newBuilder());
        for (TypeElement nested : parsed.getNestedTypes()) {
            if (nested instanceof MessageElement message) {
                describe(message, syntax, typeAt.apply(message.getLocation()));
            } else {
                describe((EnumElement) nested, owner.addEnumTypeBuilder());
            }
        }
        for (FieldElement field : parsed.getFields()) {
            ProtoType map = ProtoType.get(field.getType());
            if (map.isMap()) {
                DescriptorProto.Builder entry =
                        typeAt.apply(field.getLocation()).setName(field.getName() + IMPLIED);
                entry.getOptionsBuilder().setMapEntry(true);
                addField("key", 1, Objects.requireNonNull(map.getKeyType()), entry);
                addField("value", 2, Objects.requireNonNull(map.getValueType()), entry);
            }
        }
        Stream.concat(
                        parsed.getGroups().stream(),
                        parsed.getOneOfs().stream().flatMap(each -> each.getGroups().stream()))
                .forEach(group -> typeAt.apply(group.getLocation()).setName(group.getName() + IMPLIED));
        types.values().forEach(owner::addNestedType);
    }

    /** Whether the text has no message for it. */
    static boolean isImplied(Descriptor type) {
        return type.getName().endsWith(IMPLIED);
    }

    private static void addChoice(String name, List<FieldElement> fields, DescriptorProto.Builder owner) {
        fields.forEach(field -> addField(field, owner).setOneofIndex(owner.getOneofDeclCount()));
        owner.addOneofDeclBuilder().setName(name);
    }

    private static FieldDescriptorProto.Builder addField(FieldElement parsed, DescriptorProto.Builder owner) {
        ProtoType type = ProtoType.get(parsed.getType());
        boolean repeated = type.isMap() || parsed.getLabel() == Field.Label.REPEATED;
        FieldDescriptorProto.Builder field = addField(
                parsed.getName(),
                parsed.getTag(),
                type.isMap() ? ProtoType.get(parsed.getName() + IMPLIED) : type,
                owner);
        // The text's parser has unescaped a default of bytes, which a descriptor wants escaped.
        if (parsed.getDefaultValue() != null && !type.equals(ProtoType.BYTES)) {
            field.setDefaultValue(parsed.getDefaultValue());
        }
        return repeated ? field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED) : field;
    }

    private static FieldDescriptorProto.Builder addField(
            String name, int number, ProtoType type, DescriptorProto.Builder owner) {
        FieldDescriptorProto.Builder field =
                owner.addFieldBuilder().setName(name).setNumber(number);
        return type.isScalar()
                ? field.setType(FieldDescriptorProto.Type.valueOf(
                        "TYPE_" + type.toString().toUpperCase(Locale.ROOT)))
                : field.setTypeName(type.toString());
    }
}
