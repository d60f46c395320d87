package io.crossdock.connectors.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.UnsignedLong;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the selected fields of one Protobuf message. The library's {@code DynamicMessage} is not
 * used, because it builds every field without a bound on its memory. Not thread-safe.
 */
final class ProtobufReader {
  /** The limit of the library's parsers. */
  private static final int MAX_DEPTH = 100;

  private final ValueBudget budget = new ValueBudget();

  /** Returns the {@linkplain MessageJson message value}. */
  @Nullable Object readMessage(
      Descriptor type, ByteString message, FieldSelection selection, int depth) throws IOException {
    WellKnownTypes.Converter converter = WellKnownTypes.findConverter(type, selection.isRow());
    return converter == null
        ? readFields(type, message, selection, depth)
        : converter.convertFields(readFields(type, message, FieldSelection.ALL, depth));
  }

  private Map<String, @Nullable Object> readFields(
      Descriptor type, ByteString message, FieldSelection selection, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("it has more than %d levels".formatted(MAX_DEPTH));
    }
    List<FieldDescriptor> descriptors = type.getFields();
    FieldOccurrences occurrences = new FieldOccurrences(descriptors, selection, depth);
    CodedInputStream input = message.newCodedInput();
    input.enableAliasing(true);
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean isConsumed =
          field != null && occurrences.tryReadField(field, WireFormat.getTagWireType(tag), input);
      if (!isConsumed && !input.skipField(tag)) {
        throw new IOException("it ends a group that has no start");
      }
    }

    budget.reserveCollection();
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (FieldDescriptor field : descriptors) {
      if (occurrences.selections[field.getIndex()] != null) {
        budget.reserveValue();
        fields.put(field.getName(), occurrences.finishField(field));
      }
    }
    if (fields.isEmpty() && !descriptors.isEmpty()) {
      // A source rejects an event that has only undeclared fields.
      fields.put(descriptors.getFirst().getName(), null);
    }
    return fields;
  }

  /** What a message has had of each selected field so far, by the field's index. */
  private final class FieldOccurrences {
    final @Nullable FieldSelection[] selections;

    /** A scalar's value, a message's bytes, or the {@link Elements} of a repeated field. */
    private final @Nullable Object[] values;

    private final int depth;

    FieldOccurrences(List<FieldDescriptor> fields, FieldSelection selection, int depth) {
      this.depth = depth;
      values = new Object[fields.size()];
      selections = new FieldSelection[fields.size()];
      for (FieldDescriptor field : fields) {
        selections[field.getIndex()] = selection.findField(field.getName());
      }
    }

    /** Returns false if the value is still to be skipped. */
    boolean tryReadField(FieldDescriptor field, int wireType, CodedInputStream input)
        throws IOException {
      boolean isPacked = field.isPackable() && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (!isPacked && wireType != field.getLiteType().getWireType() && !hasUnknownType(field)) {
        return false;
      }
      int index = field.getIndex();
      Object previous = values[index];
      if (field.getContainingOneof() != null) {
        field.getContainingOneof().getFields().forEach(other -> values[other.getIndex()] = null);
      }
      FieldSelection selection = selections[index];
      if (selection == null) {
        return false;
      }
      if (hasUnknownType(field)) {
        values[index] = createUnreadable(field);
        return false;
      }
      if (field.isRepeated()) {
        Elements elements = previous == null ? new Elements(field) : (Elements) previous;
        values[index] = elements;
        if (isPacked) {
          int outerLimit = input.pushLimit(input.readRawVarint32());
          while (input.getBytesUntilLimit() > 0) {
            elements.readElement(input, selection, depth);
          }
          input.popLimit(outerLimit);
        } else {
          elements.readElement(input, selection, depth);
        }
      } else if (previous instanceof ByteString earlierParts) {
        // The occurrences of a message are merged, which is what parsing their concatenation does.
        values[index] = earlierParts.concat(input.readBytes());
      } else {
        values[index] = readValue(field, input);
      }
      return true;
    }

    /**
     * An absent field is null if the message can distinguish that from its default, and the schema
     * declares no default.
     */
    @Nullable Object finishField(FieldDescriptor field) throws IOException {
      Object value = values[field.getIndex()];
      if (value == null) {
        if (field.isRepeated()) {
          return field.isMapField() ? Map.of() : List.of();
        }
        if (field.hasPresence()
            && !field.hasDefaultValue()
            && !field.getContainingType().getOptions().getMapEntry()
            && !(hasUnknownType(field) && field.getContainingOneof() == null)) {
          return null;
        }
        value = getDefaultValue(field);
      }
      return switch (value) {
        case Elements elements -> field.isMapField() ? elements.entries : elements.list;
        case ByteString message ->
            readMessage(
                field.getMessageType(),
                message,
                requireNonNull(selections[field.getIndex()]),
                depth + 1);
        default -> value;
      };
    }
  }

  /** The message values of a repeated field. */
  private final class Elements {
    final List<@Nullable Object> list = new ArrayList<>();
    final Map<String, @Nullable Object> entries = new LinkedHashMap<>();
    private final FieldDescriptor field;

    Elements(FieldDescriptor field) {
      this.field = field;
      budget.reserveCollection();
    }

    void readElement(CodedInputStream input, FieldSelection selection, int depth)
        throws IOException {
      Object value = readValue(field, input);
      if (!(value instanceof ByteString message)) {
        budget.reserveValue();
        list.add(value);
      } else if (field.isMapField()) {
        Map<String, @Nullable Object> entry =
            readFields(
                field.getMessageType(),
                message,
                selection.isRow() ? FieldSelection.ALL : selection,
                depth + 1);
        entries.put(String.valueOf(entry.get("key")), entry.get("value"));
      } else {
        list.add(readMessage(field.getMessageType(), message, selection, depth + 1));
      }
    }
  }

  /** Such a field can be an enum, whose absence means its first constant. */
  private static boolean hasUnknownType(FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.MESSAGE
        && field.getMessageType().isPlaceholder();
  }

  private static Object createUnreadable(FieldDescriptor field) {
    return new MessageJson.UnreadableValue(
        "the registry lists no reference that defines the type "
            + field.getMessageType().getFullName());
  }

  /** Returns a message value, or the bytes of a nested message. */
  private static Object readValue(FieldDescriptor field, CodedInputStream input)
      throws IOException {
    return switch (field.getType()) {
      case DOUBLE -> input.readDouble();
      case FLOAT -> input.readFloat();
      case INT32 -> input.readInt32();
      case INT64 -> input.readInt64();
      case SINT32 -> input.readSInt32();
      case SINT64 -> input.readSInt64();
      case SFIXED32 -> input.readSFixed32();
      case SFIXED64 -> input.readSFixed64();
      case UINT32 -> Integer.toUnsignedLong(input.readUInt32());
      case FIXED32 -> Integer.toUnsignedLong(input.readFixed32());
      case UINT64 -> UnsignedLong.fromLongBits(input.readUInt64());
      case FIXED64 -> UnsignedLong.fromLongBits(input.readFixed64());
      case BOOL -> input.readBool();
      case STRING -> input.readStringRequireUtf8();
      case BYTES -> input.readByteArray();
      case ENUM -> {
        int number = input.readEnum();
        EnumValueDescriptor constant = field.getEnumType().findValueByNumber(number);
        yield constant == null ? number : constant.getName();
      }
      case MESSAGE -> input.readBytes();
      case GROUP -> throw new IOException("a group is not supported");
    };
  }

  /** Like {@link #readValue}, for an absent field. */
  private static Object getDefaultValue(FieldDescriptor field) {
    return switch (field.getType()) {
      case MESSAGE -> hasUnknownType(field) ? createUnreadable(field) : ByteString.EMPTY;
      case ENUM -> ((EnumValueDescriptor) field.getDefaultValue()).getName();
      case BYTES -> ((ByteString) field.getDefaultValue()).toByteArray();
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) field.getDefaultValue());
      case UINT64, FIXED64 -> UnsignedLong.fromLongBits((Long) field.getDefaultValue());
      default -> field.getDefaultValue();
    };
  }
}
