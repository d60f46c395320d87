package io.crossdock.connectors.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.AnyProto;
import com.google.protobuf.ApiProto;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.SourceContextProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeProto;
import com.google.protobuf.WrappersProto;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts the text of .proto files to descriptors. It omits the services, the extensions and the
 * options that do not affect decoding. Not thread-safe.
 */
final class ProtoFiles {
  private static final Pattern MAP_TYPE = Pattern.compile("map<\\s*(\\w+)\\s*,\\s*([\\w.]+)\\s*>");

  /** A registry lists no reference for these imports, nor for those of {@link BuiltInImports}. */
  private static final List<FileDescriptor> WELL_KNOWN_FILES =
      List.of(
          AnyProto.getDescriptor(),
          ApiProto.getDescriptor(),
          DescriptorProtos.getDescriptor(),
          SourceContextProto.getDescriptor(),
          TypeProto.getDescriptor(),
          DurationProto.getDescriptor(),
          EmptyProto.getDescriptor(),
          FieldMaskProto.getDescriptor(),
          StructProto.getDescriptor(),
          TimestampProto.getDescriptor(),
          WrappersProto.getDescriptor());

  private final Map<String, FileDescriptor> filesByName =
      new HashMap<>(Maps.uniqueIndex(WELL_KNOWN_FILES, FileDescriptor::getName));

  /** Adds a file after those that it imports. A type of any other import becomes a placeholder. */
  FileDescriptor addFile(String name, String text) throws DescriptorValidationException {
    // The parser returns an octal or hexadecimal escape as a character, although it is a byte. So
    // it gets one character for each byte of the text.
    ProtoFileElement parsed =
        ProtoParser.Companion.parse(
            Location.get(name), new String(text.getBytes(UTF_8), ISO_8859_1));
    boolean isProto3 = parsed.getSyntax() == Syntax.PROTO_3;
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setPackage(requireNonNullElse(parsed.getPackageName(), ""))
            .setSyntax(isProto3 ? "proto3" : "proto2");
    List<FileDescriptor> dependencies = new ArrayList<>();
    for (String literal :
        Iterables.concat(parsed.getPublicImports(), parsed.getImports(), parsed.getWeakImports())) {
      String imported = decodeLiteral(literal);
      String builtInText = BuiltInImports.findText(imported);
      if (!filesByName.containsKey(imported) && builtInText != null) {
        addFile(imported, builtInText);
      }
      if (filesByName.containsKey(imported)) {
        if (parsed.getPublicImports().contains(literal)) {
          file.addPublicDependency(dependencies.size());
        }
        file.addDependency(imported);
        dependencies.add(filesByName.get(imported));
      }
    }
    DescriptorProto.Builder types = convertTypes(parsed.getTypes(), isProto3);
    file.addAllMessageType(types.getNestedTypeList()).addAllEnumType(types.getEnumTypeList());
    FileDescriptor descriptor =
        FileDescriptor.buildFrom(file.build(), dependencies.toArray(FileDescriptor[]::new), true);
    filesByName.put(name, descriptor);
    return descriptor;
  }

  private static String decodeLiteral(String literal) {
    return new String(literal.getBytes(ISO_8859_1), UTF_8);
  }

  /** Returns a message whose nested types are {@code types}. */
  private static DescriptorProto.Builder convertTypes(List<TypeElement> types, boolean isProto3) {
    DescriptorProto.Builder parent = DescriptorProto.newBuilder();
    for (TypeElement type : types) {
      if (type instanceof EnumElement enumeration) {
        EnumDescriptorProto.Builder converted = parent.addEnumTypeBuilder().setName(type.getName());
        enumeration
            .getConstants()
            .forEach(constant ->
                converted
                    .addValueBuilder()
                    .setName(constant.getName())
                    .setNumber(constant.getTag()));
      } else {
        parent.addNestedType(convertMessage((MessageElement) type, isProto3));
      }
    }
    return parent;
  }

  private static DescriptorProto.Builder convertMessage(MessageElement element, boolean isProto3) {
    if (!element.getGroups().isEmpty()) {
      throw new IllegalArgumentException(
          "message %s has a group, which is not supported".formatted(element.getName()));
    }
    DescriptorProto.Builder message =
        convertTypes(element.getNestedTypes(), isProto3).setName(element.getName());
    // A registry prints the map of a registered descriptor as a repeated message with this option.
    if (element.getOptions().stream()
        .anyMatch(
            option -> option.getName().equals("map_entry") && option.getValue().equals("true"))) {
      message.getOptionsBuilder().setMapEntry(true);
    }
    for (OneOfElement oneOf : element.getOneOfs()) {
      oneOf
          .getFields()
          .forEach(
              field -> convertField(message, field).setOneofIndex(message.getOneofDeclCount()));
      message.addOneofDeclBuilder().setName(oneOf.getName());
    }
    for (FieldElement field : element.getFields()) {
      FieldDescriptorProto.Builder converted = convertField(message, field);
      if (field.getLabel() == Field.Label.REPEATED) {
        converted.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
      } else if (isProto3 && field.getLabel() == Field.Label.OPTIONAL) {
        converted.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_" + field.getName());
      }
    }
    return message;
  }

  private static FieldDescriptorProto.Builder convertField(
      DescriptorProto.Builder message, FieldElement field) {
    Matcher map = MAP_TYPE.matcher(field.getType());
    if (!map.matches()) {
      FieldDescriptorProto.Builder converted =
          addField(message, field.getName(), field.getTag(), field.getType());
      String literal = field.getDefaultValue();
      return literal == null
          ? converted
          : converted.setDefaultValue(
              field.getType().equals("bytes")
                  ? TextFormat.escapeBytes(literal.getBytes(ISO_8859_1))
                  : decodeLiteral(literal));
    }
    DescriptorProto.Builder entry =
        message.addNestedTypeBuilder().setName(field.getName() + "_Entry");
    entry.getOptionsBuilder().setMapEntry(true);
    addField(entry, "key", 1, map.group(1));
    addField(entry, "value", 2, map.group(2));
    return addField(message, field.getName(), field.getTag(), entry.getName())
        .setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, String name, int number, String typeName) {
    FieldDescriptorProto.Builder field =
        message
            .addFieldBuilder()
            .setName(name)
            .setNumber(number)
            .setLabel(FieldDescriptorProto.Label.LABEL_OPTIONAL);
    return ProtoType.get(typeName).isScalar()
        ? field.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + typeName.toUpperCase(Locale.ROOT)))
        : field.setTypeName(typeName);
  }
}
