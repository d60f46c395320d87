package io.crossdock.sql.syntax;

import io.crossdock.sql.QualifiedName;
import org.apache.calcite.sql.SqlIdentifier;

/**
 * A FROM item that the catalog resolves. Calcite sees it as one simple name, whose parts are
 * separated by NUL, which no statement contains.
 */
public sealed interface TableReference {
  record Named(QualifiedName name) implements TableReference {}

  /** A call such as {@code read_parquet(pattern)}. */
  record Files(String functionName, String pattern) implements TableReference {}

  default SqlIdentifier toIdentifier() {
    return SyntaxNodes.createIdentifier(
        switch (this) {
          case Named(QualifiedName name) ->
              name.schema() == null ? name.name() : name.schema() + '\0' + name.name();
          case Files(String functionName, String pattern) -> '\0' + functionName + '\0' + pattern;
        });
  }

  static TableReference parseIdentifier(String identifier) {
    String[] parts = identifier.split("\0", -1);
    return switch (parts.length) {
      case 1 -> new Named(new QualifiedName(null, identifier));
      case 2 -> new Named(new QualifiedName(parts[0], parts[1]));
      default -> new Files(parts[1], parts[2]);
    };
  }
}
