package io.crossdock.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crossdock.vector.text.JsonValue;
import io.crossdock.vector.text.NumberText;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The order of PostgreSQL's jsonb, and a hash that agrees with it. Both read any valid JSON text,
 * so spacing, key order, escapes and the spelling of a number do not matter.
 */
final class JsonOrder {
  private static final List<String> TYPE_ORDER =
      List.of("null", "string", "number", "boolean", "array", "object");
  private static final int RANK_BITS = 4;

  private JsonOrder() {}

  static int compareDocuments(JsonValue left, JsonValue right) {
    int order = Integer.compare(getDocumentRank(left), getDocumentRank(right));
    return order != 0 ? order : compareValues(left, right);
  }

  /** Returns a word that orders two documents unless their words are equal. */
  static long computePrefix(JsonValue value) {
    long prefix =
        switch (value.getTypeName()) {
          case "number" ->
              ValueOrder.computeDoublePrefix(readNumber(value).doubleValue()) ^ Long.MIN_VALUE;
          case "string" -> ByteBuffer.wrap(Arrays.copyOf(readString(value), Long.BYTES)).getLong();
          default -> 0;
        };
    return ((long) getDocumentRank(value) << (Long.SIZE - RANK_BITS)) | (prefix >>> RANK_BITS);
  }

  static long computeHash(JsonValue value) {
    long hash = 0;
    switch (value.getTypeName()) {
      case "object" -> {
        for (Map.Entry<String, JsonValue> member : value.getUniqueMembers().entrySet()) {
          hash = VectorHasher.combineHash(hash, hashBytes(member.getKey().getBytes(UTF_8)));
          hash = VectorHasher.combineHash(hash, computeHash(member.getValue()));
        }
      }
      case "array" -> {
        for (JsonValue element : value.getElements()) {
          hash = VectorHasher.combineHash(hash, computeHash(element));
        }
      }
      case "string" -> hash = hashBytes(readString(value));
      case "number" -> hash = VectorHasher.computeDecimalWord(readNumber(value));
      default -> hash = value.data()[value.start()];
    }
    return VectorHasher.combineHash(getRank(value), hash);
  }

  private static int compareValues(JsonValue left, JsonValue right) {
    if (getRank(left) != getRank(right)) {
      return Integer.compare(getRank(left), getRank(right));
    }
    return switch (left.getTypeName()) {
      case "object" -> compareObjects(left.getUniqueMembers(), right.getUniqueMembers());
      case "array" -> compareArrays(left.getElements(), right.getElements());
      case "string" -> Arrays.compareUnsigned(readString(left), readString(right));
      case "number" -> readNumber(left).compareTo(readNumber(right));
      default -> left.toString().compareTo(right.toString());
    };
  }

  private static int compareArrays(List<JsonValue> left, List<JsonValue> right) {
    int order = Integer.compare(left.size(), right.size());
    for (int i = 0; order == 0 && i < left.size(); i++) {
      order = compareValues(left.get(i), right.get(i));
    }
    return order;
  }

  private static int compareObjects(
      SortedMap<String, JsonValue> left, SortedMap<String, JsonValue> right) {
    int order = Integer.compare(left.size(), right.size());
    while (order == 0 && !left.isEmpty()) {
      Map.Entry<String, JsonValue> first = left.pollFirstEntry();
      Map.Entry<String, JsonValue> second = right.pollFirstEntry();
      order =
          Arrays.compareUnsigned(first.getKey().getBytes(UTF_8), second.getKey().getBytes(UTF_8));
      order = order != 0 ? order : compareValues(first.getValue(), second.getValue());
    }
    return order;
  }

  /** At the top level only, an empty array precedes every other value. */
  private static int getDocumentRank(JsonValue value) {
    return value.isArray() && value.getElements().isEmpty() ? -1 : getRank(value);
  }

  private static int getRank(JsonValue value) {
    return TYPE_ORDER.indexOf(value.getTypeName());
  }

  private static BigDecimal readNumber(JsonValue number) {
    return NumberText.parseNumeric(number.toString());
  }

  private static byte[] readString(JsonValue string) {
    return requireNonNull(string.toUnquotedString()).getBytes(UTF_8);
  }

  private static long hashBytes(byte[] bytes) {
    return VectorHasher.computeBytesWord(bytes, 0, bytes.length);
  }
}
