package io.crossdock.connectors.schema;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the messages of one .proto file. */
final class ProtobufSchema implements MessageSchema {
  private final FileDescriptor file;

  /**
   * Each file of {@code textsByName} follows those that it imports, and the last one is the schema.
   */
  ProtobufSchema(Map<String, String> textsByName) throws DescriptorValidationException {
    ProtoFiles files = new ProtoFiles();
    List<FileDescriptor> descriptors = new ArrayList<>();
    for (Map.Entry<String, String> text : textsByName.entrySet()) {
      descriptors.add(files.addFile(text.getKey(), text.getValue()));
    }
    file = descriptors.getLast();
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
    String fields =
        describeFields(file.getMessageTypes()).sorted().collect(Collectors.joining(";"));
    return Hashing.sha256().hashString(fields, StandardCharsets.UTF_8).asLong();
  }

  /** Omits the entry type of a map, whose name depends on how the map is printed. */
  private static Stream<String> describeFields(List<Descriptor> types) {
    return types.stream()
        .filter(type -> !type.getOptions().getMapEntry())
        .flatMap(type ->
            Stream.concat(
                type.getFields().stream()
                    .map(field ->
                        field.getFullName() + " " + field.getNumber() + " " + field.getType()),
                describeFields(type.getNestedTypes())));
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
