package io.crossdock.formats;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Compares the keys of nested JSON objects with the fields of their ROW types. Not thread-safe. */
final class NestedKeys {
  /** An unknown key in {@code line}, at a path at which no object has some field. */
  record Mismatch(long line, String message) {}

  /** The objects at one path. The elements of an array have the array's path. */
  private static final class PathNode {
    final String path;

    /** By the lower-case name of each field of a row. */
    final Map<String, PathNode> fields = new HashMap<>();

    final SequencedSet<String> missingNames = new LinkedHashSet<>();
    @Nullable PathNode mapValue;
    @Nullable String firstUnknownKey;
    long unknownKeyLine;

    PathNode(String path) {
      this.path = path;
    }
  }

  private final PathNode root = new PathNode("");
  private final List<PathNode> rowNodes = new ArrayList<>();
  private int missingFieldCount;

  NestedKeys(List<TableColumn> columns) {
    for (TableColumn column : columns) {
      root.fields.put(
          column.name().toLowerCase(Locale.ROOT), createNode(column.name(), column.type()));
    }
  }

  private PathNode createNode(String path, DataType type) {
    if (type.kind() == TypeKind.ARRAY) {
      return createNode(path, type.getElementType());
    }
    PathNode node = new PathNode(path);
    if (type.kind() == TypeKind.MAP) {
      node.mapValue = createNode(path + ".*", type.getElementType().fields().getLast().type());
    } else if (type.kind() == TypeKind.ROW) {
      rowNodes.add(node);
      for (DataType.Field field : type.fields()) {
        String name = field.name().toLowerCase(Locale.ROOT);
        node.fields.put(name, createNode(path + "." + field.name(), field.type()));
        node.missingNames.add(name);
      }
      missingFieldCount += node.missingNames.size();
    }
    return node;
  }

  boolean hasAllFields() {
    return missingFieldCount == 0;
  }

  /** Parses a top-level object, unless earlier ones have had all fields. */
  void recordObject(byte[] data, int start, int length, long line) {
    if (hasAllFields()) {
      return;
    }
    try (JsonParser parser = JsonRecords.MAPPER.createParser(data, start, length)) {
      parser.nextToken();
      recordValue(parser, root, line);
    } catch (JacksonException _) {
      // The decoder reports an invalid value.
    }
  }

  private void recordValue(JsonParser parser, @Nullable PathNode node, long line) {
    if (node == null || (node.fields.isEmpty() && node.mapValue == null)) {
      parser.skipChildren();
    } else if (parser.hasToken(JsonToken.START_ARRAY)) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        recordValue(parser, node, line);
      }
    } else if (parser.hasToken(JsonToken.START_OBJECT)) {
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        String name = key.toLowerCase(Locale.ROOT);
        PathNode child = node.mapValue != null ? node.mapValue : node.fields.get(name);
        if (node.missingNames.remove(name)) {
          missingFieldCount--;
        } else if (child == null && node.firstUnknownKey == null) {
          node.firstUnknownKey = key;
          node.unknownKeyLine = line;
        }
        parser.nextToken();
        recordValue(parser, child, line);
      }
    }
  }

  @Nullable Mismatch findMismatch() {
    return rowNodes.stream()
        .filter(node -> node.firstUnknownKey != null && !node.missingNames.isEmpty())
        .findFirst()
        .map(node ->
            new Mismatch(
                node.unknownKeyLine,
                "the key \"%1$s.%2$s\" names no field, and no object has the field \"%1$s.%3$s\"; correct the key, or set the option empty_rows to 'keep' for NULLs"
                    .formatted(node.path, node.firstUnknownKey, node.missingNames.getFirst())))
        .orElse(null);
  }
}
