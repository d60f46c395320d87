package io.crossdock.sql;

import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a name in a FROM clause refers to. */
public sealed interface Relation {
  /** A table, materialized view, source or set of files. */
  record Scan(ScanSource source, List<TableColumn> columns) implements Relation {}

  /**
   * A view, and the resolver of its names.
   *
   * @param timeZone the zone of the view's literals; null for the session's
   */
  record View(ParsedQuery query, RelationResolver resolver, @Nullable String timeZone)
      implements Relation {
    public View(ParsedQuery query, RelationResolver resolver) {
      this(query, resolver, null);
    }
  }

  /** The current content of a system table. */
  record Rows(List<DataType.Field> fields, List<List<ScalarValue>> rows) implements Relation {}
}
