package io.crossdock.vector.text;

import static java.util.Objects.requireNonNull;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapGuard;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A valid JSON value, as a range of bytes that is parsed one level at a time. */
public record JsonValue(byte[] data, int start, int end) {
  /** The order of the keys of a jsonb object: by length, then by bytes. */
  public static final Comparator<String> KEY_ORDER =
      Comparator.comparing(
          (String key) -> key.getBytes(StandardCharsets.UTF_8),
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(Arrays::compareUnsigned));

  private static final int MAX_NUMBER_DIGITS = 2_000;

  /** One member of an object. */
  public record Member(String key, JsonValue value) {}

  public static JsonValue parseBytes(byte[] data, int start, int length) {
    return readNext(new JsonScanner().reset(data, start, length));
  }

  public static JsonValue readRow(BytesVector vector, int row) {
    return parseBytes(vector.getData(), vector.getStarts()[row], vector.getLengths()[row]);
  }

  public static JsonValue parseText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return readNext(new JsonScanner().reset(bytes, 0, bytes.length));
  }

  public static String quoteString(String text) {
    // An escape has up to six characters.
    HeapGuard.checkAllocation(6L * text.length());
    StringBuilder output = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      int escape = "\"\\\b\f\n\r\t".indexOf(character);
      if (escape >= 0) {
        output.append('\\').append("\"\\bfnrt".charAt(escape));
      } else if (character < ' ') {
        output.append("\\u%04x".formatted((int) character));
      } else {
        output.append(character);
      }
    }
    return output.append('"').toString();
  }

  /** Returns an object in the output form of jsonb. */
  public static String formatObject(Map<String, String> members) {
    checkJoinedSize(members.values());
    return members.keySet().stream()
        .sorted(KEY_ORDER)
        .map(key -> quoteString(key) + ": " + members.get(key))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  public static String formatArray(List<String> elements) {
    checkJoinedSize(elements);
    return "[" + String.join(", ", elements) + "]";
  }

  /** A normalized number can be hundreds of times longer than its input. */
  private static void checkJoinedSize(Collection<String> parts) {
    long length = 0;
    for (String part : parts) {
      length += part.length();
    }
    HeapGuard.checkAllocation(2 * length);
  }

  public boolean isObject() {
    return data[start] == '{';
  }

  public boolean isArray() {
    return data[start] == '[';
  }

  public String getTypeName() {
    return switch (data[start]) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  /** Returns the elements of an array, and none for another value. */
  public List<JsonValue> getElements() {
    List<JsonValue> elements = new ArrayList<>();
    JsonScanner scanner = new JsonScanner().reset(data, start, end - start);
    for (boolean hasMember = isArray() && scanner.enterContainer('[');
        hasMember;
        hasMember = scanner.advanceMember(']')) {
      HeapGuard.checkCollectionSize(elements.size());
      elements.add(readNext(scanner));
    }
    return elements;
  }

  /** Returns the members of an object, repeated keys included, and none for another value. */
  public List<Member> getMembers() {
    List<Member> members = new ArrayList<>();
    JsonScanner scanner = new JsonScanner().reset(data, start, end - start);
    TextBuffer key = new TextBuffer();
    for (boolean hasMember = isObject() && scanner.enterContainer('{');
        hasMember;
        hasMember = scanner.advanceMember('}')) {
      scanner.readString(key);
      scanner.expectToken(':');
      HeapGuard.checkCollectionSize(members.size());
      members.add(new Member(key.toString(), readNext(scanner)));
    }
    return members;
  }

  /** Returns the members as jsonb has them: the last value of each key, in {@link #KEY_ORDER}. */
  public SortedMap<String, JsonValue> getUniqueMembers() {
    SortedMap<String, JsonValue> members = new TreeMap<>(KEY_ORDER);
    getMembers().forEach(member -> members.put(member.key(), member.value()));
    return members;
  }

  /** Returns the last member named {@code key}, if any. */
  public @Nullable JsonValue findMember(String key) {
    return getMembers().reversed().stream()
        .filter(member -> member.key().equals(key))
        .map(Member::value)
        .findFirst()
        .orElse(null);
  }

  /** Returns the element at {@code index} from 0, or from the end if it is negative. */
  public @Nullable JsonValue findElement(long index) {
    List<JsonValue> elements = getElements();
    long position = index < 0 ? index + elements.size() : index;
    return position >= 0 && position < elements.size() ? elements.get((int) position) : null;
  }

  /** Returns {@link #toUnquotedString} as a TEXT value, which cannot contain NUL. */
  public @Nullable String toSqlText() {
    String text = toUnquotedString();
    return text == null ? null : Utf8.requireNoNul(text);
  }

  /** Returns a string without quotes, null for null, and any other value as JSON. */
  public @Nullable String toUnquotedString() {
    if (data[start] != '"') {
      return data[start] == 'n' ? null : toString();
    }
    TextBuffer text = new TextBuffer();
    new JsonScanner().reset(data, start, end - start).readString(text);
    return text.toString();
  }

  /** Returns the output form of jsonb: sorted unique keys, fixed spacing and plain numbers. */
  public String normalize() {
    return switch (getTypeName()) {
      case "object" -> formatObject(normalizeMembers());
      case "array" -> formatArray(normalizeElements());
      case "string" -> quoteString(requireNonNull(toUnquotedString()));
      case "number" -> {
        BigDecimal number = NumberText.parseNumeric(toString());
        if (Math.abs(number.scale()) > MAX_NUMBER_DIGITS) {
          throw new QueryException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "a JSON number has more than " + MAX_NUMBER_DIGITS + " digits");
        }
        HeapGuard.checkAllocation(Math.abs(number.scale()));
        yield number.toPlainString();
      }
      default -> toString();
    };
  }

  public Map<String, String> normalizeMembers() {
    Map<String, String> members = new HashMap<>();
    getMembers().forEach(member -> members.put(member.key(), member.value().normalize()));
    return members;
  }

  public List<String> normalizeElements() {
    return getElements().stream().map(JsonValue::normalize).toList();
  }

  @Override
  public String toString() {
    HeapGuard.checkAllocation((long) ScalarValue.OBJECT_BYTES + end - start);
    return new String(data, start, end - start, StandardCharsets.UTF_8);
  }

  private static JsonValue readNext(JsonScanner scanner) {

    scanner.peekToken();
    int start = scanner.getPosition();
    scanner.skipValue();
    return new JsonValue(scanner.getData(), start, scanner.getPosition());
  }
}
