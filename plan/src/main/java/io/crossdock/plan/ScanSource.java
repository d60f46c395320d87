package io.crossdock.plan;

import io.crossdock.plan.table.TableColumn;
import java.util.List;
import java.util.Objects;

/** What a scan reads. */
public sealed interface ScanSource {
  /**
   * One snapshot of a table or materialized view.
   *
   * @param sampleInterval if positive, the source has only about one in this many splits
   */
  record IcebergTable(
      String name, String metadataLocation, boolean readsRewrittenFiles, int sampleInterval)
      implements ScanSource {
    /**
     * Starts the {@code metadataLocation} of a table of another catalog. An id of the version, a
     * colon and the location of the file follow.
     */
    public static final String FOREIGN_PREFIX = "foreign:";

    public IcebergTable(String name, String metadataLocation) {
      this(name, metadataLocation, false, 0);
    }

    public boolean belongsToOtherCatalog() {
      return metadataLocation.startsWith(FOREIGN_PREFIX);
    }

    /** Returns the source of a scan that needs only the files in which its plan changes rows. */
    public IcebergTable selectRewrittenFiles() {
      return new IcebergTable(name, metadataLocation, true, 0);
    }

    public IcebergTable selectSample(int interval) {
      return new IcebergTable(name, metadataLocation, false, interval);
    }
  }

  /**
   * The rows of some delete files of a table of another catalog.
   *
   * @param equalityFieldIds those of the equality delete files, ascending; empty for the position
   *     delete files
   */
  record IcebergDeletes(IcebergTable table, List<Integer> equalityFieldIds) implements ScanSource {}

  /** The files of {@code read_parquet}. */
  record ParquetFiles(String pattern) implements ScanSource {}

  /**
   * CSV, text or JSON files. A split is one whole file.
   *
   * @param isClientData whether the one file holds the input of COPY FROM STDIN
   * @param partitionColumns the columns whose values are in directory names
   * @param redactsErrors whether the user may not see the files' values in errors
   */
  record TextFiles(
      String pattern,
      TextFormat format,
      List<TableColumn> columns,
      boolean isClientData,
      List<TableColumn> partitionColumns,
      boolean redactsErrors)
      implements ScanSource {
    public TextFiles {
      // A stored plan can lack the component.
      partitionColumns = Objects.requireNonNullElse(partitionColumns, List.of());
    }

    public TextFiles(
        String pattern,
        TextFormat format,
        List<TableColumn> columns,
        boolean isClientData,
        List<TableColumn> partitionColumns) {
      this(pattern, format, columns, isClientData, partitionColumns, false);
    }

    public TextFiles withRedactedErrors() {
      return new TextFiles(pattern, format, columns, isClientData, partitionColumns, true);
    }
  }

  /**
   * A Kafka topic: up to its current end in a query, unbounded in a stream.
   *
   * @param redactsErrors whether the user may not see the events' values in errors
   */
  record Kafka(SourceDefinition definition, boolean redactsErrors) implements ScanSource {
    public Kafka(SourceDefinition definition) {
      this(definition, false);
    }
  }

  /**
   * A relation of a PostgreSQL database.
   *
   * @param relationSql the quoted schema and name
   * @param rowCount an estimate
   * @param blockCount that of the largest partition; -1 for a view or foreign table, whose rows
   *     have no position and can differ between two reads
   * @param formattedColumnNames the columns of types that Crossdock lacks, which it reads as text
   * @param relationIds the OIDs of the relation, and then of its partitions and children
   */
  record PostgresTable(
      String name,
      PostgresEndpoint endpoint,
      String relationSql,
      long rowCount,
      long blockCount,
      List<String> formattedColumnNames,
      List<String> relationIds)
      implements ScanSource {
    public boolean hasStoredRows() {
      return blockCount >= 0;
    }
  }

  /**
   * One INT or LONG column of {@code count} values: {@code start}, {@code start + step} and so on.
   */
  record Series(long start, long step, long count) implements ScanSource {}
}
