package io.crossdock.connectors.schema;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the messages of one .proto file. */
final class ProtobufSchema implements MessageSchema {
  private final List<FileDescriptor> registeredFiles = new ArrayList<>();
  private final FileDescriptor file;

  /**
   * Each file of {@code textsByName} follows those that it imports, and the last one is the schema.
   */
  ProtobufSchema(Map<String, String> textsByName) throws DescriptorValidationException {
    ProtoFiles files = new ProtoFiles();
    for (Map.Entry<String, String> text : textsByName.entrySet()) {
      registeredFiles.add(files.addFile(text.getKey(), text.getValue()));
    }
    file = registeredFiles.getLast();
  }

  @Override
  public @Nullable Object decodeMessage(byte[] message, int start, FieldSelection selection)
      throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(message, start, message.length - start);
    Descriptor type = readMessageType(input);
    int fieldsStart = start + input.getTotalBytesRead();
    return new ProtobufReader()
        .readMessage(
            type,
            ByteString.copyFrom(message, fieldsStart, message.length - fieldsStart),
            selection,
            0);
  }

  @Override
  public long computeFingerprint() {
    String members =
        registeredFiles.stream()
            .flatMap(registered ->
                describeMembers(registered.getMessageTypes(), registered.getEnumTypes()))
            .sorted()
            .collect(Collectors.joining(";"));
    // A message names its type by index.
    List<String> typeNames = file.getMessageTypes().stream().map(Descriptor::getName).toList();
    return Hashing.sha256().hashString(members + typeNames, StandardCharsets.UTF_8).asLong();
  }

  /** Omits the entry type of a map, whose name depends on how the map is printed. */
  private static Stream<String> describeMembers(
      List<Descriptor> types, List<EnumDescriptor> enums) {
    return Stream.concat(
        enums.stream()
            .flatMap(enumeration -> enumeration.getValues().stream())
            .map(value -> value.getFullName() + " " + value.getNumber()),
        types.stream()
            .filter(type -> !type.getOptions().getMapEntry())
            .flatMap(type ->
                Stream.concat(
                    type.getFields().stream()
                        .map(field ->
                            field.getFullName()
                                + " "
                                + field.getNumber()
                                + " "
                                + describeType(field)),
                    describeMembers(type.getNestedTypes(), type.getEnumTypes()))));
  }

  private static String describeType(FieldDescriptor field) {
    if (field.isMapField()) {
      return field.getMessageType().getFields().stream()
          .sorted(Comparator.comparingInt(FieldDescriptor::getNumber))
          .map(member -> member.getType().name())
          .collect(Collectors.joining(",", "map<", ">"));
    }
    String name =
        switch (field.getType()) {
          case MESSAGE -> field.getMessageType().getFullName();
          case ENUM -> field.getEnumType().getFullName();
          default -> field.getType().name();
        };
    return field.isRepeated() ? name + "[]" : name;
  }

  /**
   * Reads the indexes that lead to the message's type among the nested types. An empty list means
   * the first type.
   */
  private Descriptor readMessageType(CodedInputStream input) throws IOException {
    int indexCount = input.readSInt32();
    Descriptor type =
        getType(file.getMessageTypes(), indexCount <= 0 ? indexCount : input.readSInt32());
    for (int i = 1; i < indexCount; i++) {
      type = getType(type.getNestedTypes(), input.readSInt32());
    }
    return type;
  }

  private static Descriptor getType(List<Descriptor> types, int index) throws IOException {
    if (index < 0 || index >= types.size()) {
      throw new IOException("no message type has the index " + index);
    }
    return types.get(index);
  }
}
