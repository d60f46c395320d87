package io.crossdock.master.statement;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.api.SqlParser;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Rewrites the files of a table that have the values of a dropped column. */
record ColumnErasure(QualifiedName tableName) {
  /** Reads the footers of the table's files. */
  List<String> findFiles(StatementScope scope) {
    Relation relation =
        Relations.getRelation(
            scope.transaction(), scope.resolveSchema(tableName), tableName.name());
    return relation.kind() == Relation.Kind.TABLE
        ? scope
            .services()
            .context()
            .tableStore()
            .findFilesWithDroppedColumn(scope.loadTable(relation))
        : List.of();
  }

  /**
   * Returns the erasure of the table under its committed name. Returns none if separate commits
   * cannot replace this one: the transaction has created the table, dropped one of its columns, or
   * rolled it back, which restores the files again at the commit.
   */
  Optional<ColumnErasure> findSeparateErasure(StatementScope scope) {
    Relation table = scope.getWritableTable(tableName);
    MetadataTransaction view = scope.transaction();
    if (!view.get(Relations.LAST_ROLLBACKS, table.id())
        .equals(view.getSnapshot().get(Relations.LAST_ROLLBACKS, table.id()))) {
      return Optional.empty();
    }
    return findCommittedTable(scope)
        .filter(committed -> listFieldIds(table, scope).containsAll(listFieldIds(committed, scope)))
        .map(committed ->
            committed.getQualifiedName().equals(table.getQualifiedName())
                ? this
                : new ColumnErasure(new QualifiedName(committed.schemaName(), committed.name())));
  }

  private static List<Integer> listFieldIds(Relation table, StatementScope scope) {
    return scope.loadTable(table).getColumns().stream().map(TableColumn::fieldId).toList();
  }

  /** Returns those of {@code locations} that the transaction has not added. */
  Set<String> selectCommittedFiles(List<String> locations, StatementScope scope) {
    return findCommittedVersion(scope).orElseThrow().describeFiles(Set.copyOf(locations)).stream()
        .map(DataFileInfo::path)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns the committed files that the transaction has removed. */
  Set<String> listRemovedFiles(StatementScope scope) {
    IcebergTable own = scope.loadTable(scope.getWritableTable(tableName));
    Set<String> locations =
        findCommittedVersion(scope)
            .filter(version -> !version.getMetadataLocation().equals(own.getMetadataLocation()))
            .stream()
            .flatMap(version -> version.listDataFiles().stream())
            .map(DataFileInfo::path)
            .collect(Collectors.toCollection(HashSet::new));
    own.describeFiles(locations).forEach(file -> locations.remove(file.path()));
    return locations;
  }

  private Optional<IcebergTable> findCommittedVersion(StatementScope scope) {
    return findCommittedTable(scope).map(scope::loadTable);
  }

  private Optional<Relation> findCommittedTable(StatementScope scope) {
    String tableId = scope.getWritableTable(tableName).id();
    return scope.transaction().getSnapshot().list(Relations.KEYSPACE).values().stream()
        .filter(committed -> committed.id().equals(tableId))
        .findAny();
  }

  /** Returns an UPDATE that rewrites every file. */
  ParsedStatement buildUpdate(StatementScope scope) {
    Relation table = scope.getWritableTable(tableName);
    String column = quoteIdentifier(scope.loadTable(table).getColumns().getFirst().name());
    String schemaPrefix =
        tableName.schema() == null ? "" : quoteIdentifier(tableName.schema()) + ".";
    String sql =
        "UPDATE %s%s SET %s = %s"
            .formatted(schemaPrefix, quoteIdentifier(tableName.name()), column, column);
    return SqlParser.parseStatements(sql).getFirst();
  }
}
