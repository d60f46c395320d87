package io.crossdock.master.statement.query;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The option {@code filename} of the file functions: a view of the scan and its file's path. */
record FilenameColumn(Relation.Scan scanWithPath) implements RelationResolver {
  static final String NAME = "filename";

  /** Returns {@code scan}, with the column if {@code options} request it. */
  static Relation applyOption(Relation.Scan scan, Map<String, String> options) {
    return switch (options.getOrDefault(NAME, "false").toLowerCase(Locale.ROOT)) {
      case "true" -> createView(scan);
      case "false" -> scan;
      default ->
          throw new QueryException(
              SqlState.INVALID_PARAMETER_VALUE, "option filename must be true or false");
    };
  }

  private static Relation createView(Relation.Scan scan) {
    List<String> names = scan.columns().stream().map(TableColumn::name).toList();
    for (String name : List.of(NAME, TableColumn.FILE_PATH.name())) {
      if (names.contains(name)) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN,
            "option filename conflicts with the files' column \"%s\"".formatted(name));
      }
    }
    String items =
        names.stream()
            .map(name -> QualifiedName.quoteIdentifier(name) + ", ")
            .collect(Collectors.joining());
    List<TableColumn> columns =
        Stream.concat(scan.columns().stream(), Stream.of(TableColumn.FILE_PATH)).toList();
    return new Relation.View(
        new ParsedQuery(
            "SELECT %s%s AS %s FROM files".formatted(items, TableColumn.FILE_PATH.name(), NAME)),
        new FilenameColumn(new Relation.Scan(scan.source(), columns)));
  }

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    return Optional.of(scanWithPath);
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    throw new IllegalStateException("the query of the option filename calls " + functionName);
  }
}
