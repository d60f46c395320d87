package io.crossdock.master.statement;

import com.google.common.base.Splitter;
import io.crossdock.master.catalog.AccessControl;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.metadata.MetadataView;
import io.crossdock.master.query.StageSummary;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Filters the rows of a system table of {@link StageSummary} for one role. */
record StageVisibility(MetadataView view, AccessControl access, List<String> columnNames) {
  private static final Splitter NAME_SPLITTER =
      Splitter.on(StageSummary.NAME_SEPARATOR).omitEmptyStrings();

  /**
   * Keeps the jobs that the role owns, if it may select every table that they scan: the counters of
   * a stage within a view include the rows that the view hides.
   */
  List<List<ScalarValue>> filterRows(List<List<ScalarValue>> rows) {
    if (access.canActAs(null)) {
      return rows;
    }
    Set<String> selectableNames =
        view.list(Relations.KEYSPACE).values().stream()
            .filter(access::canSelect)
            .map(Relation::getQualifiedName)
            .collect(Collectors.toSet());
    Set<String> hiddenJobIds =
        rows.stream()
            .filter(row ->
                !access.canActAs(getText(row, "user_name"))
                    || !selectableNames.containsAll(
                        NAME_SPLITTER.splitToList(getText(row, "table_names"))))
            .map(row -> getText(row, "job_id"))
            .collect(Collectors.toSet());
    return rows.stream().filter(row -> !hiddenJobIds.contains(getText(row, "job_id"))).toList();
  }

  private String getText(List<ScalarValue> row, String columnName) {
    ScalarValue value = row.get(columnNames.indexOf(columnName));
    return value.isNull() ? "" : ValueText.format(DataType.TEXT, value, ZoneOffset.UTC);
  }
}
