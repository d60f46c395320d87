package io.crossdock.sql.syntax;

import io.crossdock.sql.ForeignName;
import io.crossdock.sql.QualifiedName;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlIdentifier;

/**
 * A FROM item that the catalog resolves. Calcite sees it as one simple name, whose parts are
 * separated by NUL, which no statement contains.
 */
public sealed interface TableReference {
  record Named(QualifiedName name) implements TableReference {}

  /** A call such as {@code read_parquet(pattern)}. A computed {@code pattern} is SQL text. */
  record Files(String functionName, boolean isComputed, String pattern, Map<String, String> options)
      implements TableReference {}

  /** A table as of the snapshot id or the time that {@code expressionSql} gives. */
  record Version(QualifiedName name, boolean isTimestamp, String expressionSql)
      implements TableReference {
    private static final String PREFIX = "\0\0";
  }

  /** A table of another system. */
  record Foreign(ForeignName name) implements TableReference {
    private static final String PREFIX = "\0\0\0";
  }

  default SqlIdentifier toIdentifier() {
    return SyntaxNodes.createIdentifier(
        switch (this) {
          case Named(QualifiedName name) ->
              name.schema() == null ? name.name() : name.schema() + '\0' + name.name();
          case Version(QualifiedName name, boolean isTimestamp, String expressionSql) ->
              Version.PREFIX
                  + isTimestamp
                  + '\0'
                  + expressionSql
                  + '\0'
                  + new Named(name).toIdentifier().getSimple();
          case Foreign(ForeignName name) ->
              Foreign.PREFIX + String.join("\0", name.catalog(), name.schema(), name.name());
          case Files(
                  String functionName,
                  boolean isComputed,
                  String pattern,
                  Map<String, String> options) ->
              '\0'
                  + functionName
                  + '\0'
                  + isComputed
                  + '\0'
                  + pattern
                  + options.entrySet().stream()
                      .map(option -> '\0' + option.getKey() + '\0' + option.getValue())
                      .collect(Collectors.joining());
        });
  }

  static TableReference parseIdentifier(String identifier) {
    if (identifier.startsWith(Foreign.PREFIX)) {
      String[] parts = identifier.substring(Foreign.PREFIX.length()).split("\0", 3);
      return new Foreign(new ForeignName(parts[0], parts[1], parts[2]));
    } else if (identifier.startsWith(Version.PREFIX)) {
      String[] parts = identifier.substring(Version.PREFIX.length()).split("\0", 3);
      return new Version(
          ((Named) parseIdentifier(parts[2])).name(), Boolean.parseBoolean(parts[0]), parts[1]);
    }
    String[] parts = identifier.split("\0", -1);
    return switch (parts.length) {
      case 1 -> new Named(new QualifiedName(null, identifier));
      case 2 -> new Named(new QualifiedName(parts[0], parts[1]));
      default -> {
        Map<String, String> options = new LinkedHashMap<>();
        for (int i = 4; i < parts.length; i += 2) {
          options.put(parts[i], parts[i + 1]);
        }
        yield new Files(parts[1], Boolean.parseBoolean(parts[2]), parts[3], options);
      }
    };
  }
}
