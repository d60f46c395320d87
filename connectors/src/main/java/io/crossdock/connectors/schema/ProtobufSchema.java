package io.crossdock.connectors.schema;

import com.google.common.primitives.UnsignedLong;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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
  public @Nullable Object decodeMessage(byte[] message, int start) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(message, start, message.length - start);
    DynamicMessage parsed = DynamicMessage.parseFrom(readMessageType(input), input);
    input.checkLastTagWas(0);
    return convertMessage(parsed);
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

  private static @Nullable Object convertMessage(Message message) {
    Descriptor type = message.getDescriptorForType();
    if (type.isPlaceholder()) {
      return new MessageJson.UnreadableValue(
          "the registry lists no reference that defines the type " + type.getFullName());
    }
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    type.getFields().forEach(field -> fields.put(field.getName(), convertField(message, field)));
    if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
      return fields.get("value");
    }
    return switch (type.getFullName()) {
      case "google.protobuf.Timestamp" -> convertTime(TemporalValue.Kind.TIMESTAMP, fields);
      case "google.protobuf.Duration" -> convertTime(TemporalValue.Kind.DURATION, fields);
      case "google.protobuf.Struct", "google.protobuf.ListValue", "google.protobuf.Value" -> {
        fields.remove("null_value");
        yield fields.values().stream().filter(Objects::nonNull).findFirst().orElse(null);
      }
      case "google.type.Date" ->
          String.format(
              Locale.ROOT,
              "%04d-%02d-%02d",
              getLong(fields, "year"),
              getLong(fields, "month"),
              getLong(fields, "day"));
      case "google.type.TimeOfDay" ->
          String.format(
              Locale.ROOT,
              "%02d:%02d:%02d.%09d",
              getLong(fields, "hours"),
              getLong(fields, "minutes"),
              getLong(fields, "seconds"),
              getLong(fields, "nanos"));
      default -> LogicalTypes.applyType(type.getFullName(), 0, fields);
    };
  }

  private static Object convertTime(TemporalValue.Kind kind, Map<String, @Nullable Object> fields) {
    long seconds = getLong(fields, "seconds");
    try {
      return new TemporalValue(
          kind,
          Math.addExact(
              Math.multiplyExact(seconds, 1_000_000),
              (long) Math.rint(getLong(fields, "nanos") / 1000.0)),
          ChronoUnit.MICROS);
    } catch (ArithmeticException _) {
      return new MessageJson.UnreadableValue(
          "a time of %d seconds is out of range".formatted(seconds));
    }
  }

  private static long getLong(Map<String, @Nullable Object> fields, String name) {
    return fields.get(name) instanceof Number number ? number.longValue() : 0;
  }

  /**
   * An absent field is null if the message can distinguish that from its default, and the schema
   * declares no default.
   */
  private static @Nullable Object convertField(Message message, FieldDescriptor field) {
    if (field.isMapField()) {
      Map<String, @Nullable Object> entries = new LinkedHashMap<>();
      List<FieldDescriptor> entryFields = field.getMessageType().getFields();
      for (Object element : (List<?>) message.getField(field)) {
        Message entry = (Message) element;
        entries.put(
            String.valueOf(
                convertValue(entryFields.getFirst(), entry.getField(entryFields.getFirst()))),
            convertValue(entryFields.getLast(), entry.getField(entryFields.getLast())));
      }
      return entries;
    }
    if (field.isRepeated()) {
      return ((List<?>) message.getField(field))
          .stream().map(element -> convertValue(field, element)).toList();
    }
    return field.hasPresence() && !message.hasField(field) && !field.hasDefaultValue()
        ? null
        : convertValue(field, message.getField(field));
  }

  private static @Nullable Object convertValue(FieldDescriptor field, Object value) {
    return switch (field.getType()) {
      case MESSAGE -> convertMessage((Message) value);
      case ENUM -> {
        EnumValueDescriptor constant = (EnumValueDescriptor) value;
        yield constant.getIndex() < 0 ? constant.getNumber() : constant.getName();
      }
      case BYTES -> ((ByteString) value).toByteArray();
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
      case UINT64, FIXED64 -> UnsignedLong.fromLongBits((Long) value);
      default -> value;
    };
  }
}
