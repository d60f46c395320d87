package io.crossdock.catalog;

import java.io.Closeable;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;

/** The connections and the login of one Iceberg catalog. Thread-safe; every method blocks. */
interface CatalogSession extends Closeable {
  /** Throws Iceberg's exception for a missing table or namespace. */
  Table loadTable(String namespace, String name);

  /** Returns the names of the tables by namespace, whose levels are separated by dots. */
  Map<String, List<String>> listTables();
}
