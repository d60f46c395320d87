package io.crossdock.master.statement.foreign;

import io.crossdock.sql.ForeignName;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One statement's access to another system. Every method can block. See docs/connectors.md. */
public interface ForeignCatalog {
  /** Returns the table's current version. It is called once for each table of a statement. */
  Optional<ForeignTable> findTable(ForeignName name);

  /** Returns the names of the tables by schema. */
  Map<String, List<String>> listTables();

  /** Releases what the statement holds in the system. Does not block or fail. */
  default void close() {}
}
