package io.crossdock.master.statement.dml;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.Cancellation;
import io.crossdock.plan.Split;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.api.SqlParser;
import java.util.List;
import java.util.Set;

/** Replaces some data files of a table by new files with the same rows. */
public record FileRewrite(QualifiedName tableName, List<String> locations) {
  /** The commit of the plan fails with 40001 if the table no longer has one of the files. */
  public WritePlan planWrite(String writeId, StatementScope scope, Cancellation cancellation) {
    String table =
        quoteIdentifier(scope.resolveSchema(tableName)) + "." + quoteIdentifier(tableName.name());
    String sql = "INSERT INTO %s SELECT * FROM %s".formatted(table, table);
    WritePlan copy =
        WritePlan.planWrite(
                writeId, SqlParser.parseStatements(sql).getFirst(), List.of(), scope, cancellation)
            .orElseThrow();
    Set<String> selected = Set.copyOf(locations);
    return copy.withReplacedFiles(
        locations,
        copy.job()
            .mapSplits((_, splits) ->
                splits.stream()
                    .filter(split -> selected.contains(((Split.File) split).file().path()))
                    .toList()));
  }

  /** Returns the number of rows that the write must copy. */
  public long countRows(StatementScope scope) {
    return scope
        .loadTable(scope.getWritableTable(tableName))
        .describeFiles(Set.copyOf(locations))
        .stream()
        .mapToLong(DataFileInfo::countLiveRows)
        .sum();
  }
}
