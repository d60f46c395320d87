package io.crossdock.master.statement;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.api.SqlParser;
import java.util.List;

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
