package io.crossdock.master.statement.foreign;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.crossdock.plan.PostgresEndpoint;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One statement's access to a PostgreSQL database. All its scans import one snapshot, which a
 * transaction of the master exports. See journal/foreign-catalogs.md. Thread-safe.
 */
final class PostgresDatabase implements ForeignCatalog {
  /** A smaller range would not repay its connection. */
  private static final long MIN_SPLIT_BLOCK_COUNT = 512;

  private static final long ASSUMED_VIEW_ROW_COUNT = 1_000_000;
  private static final int ASSUMED_ROWS_PER_BLOCK = 60;

  /** Earlier versions read the whole table for a range of {@code ctid}. */
  private static final int FIRST_VERSION_WITH_RANGE_SCANS = 14;

  private static final Set<String> SHARED_TYPE_NAMES =
      Set.of(
          "bool",
          "int2",
          "int4",
          "int8",
          "float4",
          "float8",
          "numeric",
          "text",
          "varchar",
          "bpchar",
          "bytea",
          "uuid",
          "date",
          "time",
          "timestamp",
          "timestamptz",
          "interval",
          "json",
          "jsonb");

  private static final String RELATIONS_SQL =
      """
      FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relkind IN ('r', 'p', 'm', 'v', 'f')
      """;

  /** The sizes are those of the relation and of its partitions or children. */
  private static final String SIZE_SQL =
      """
      WITH RECURSIVE tree (oid) AS (SELECT c.oid %s AND n.nspname = ?::text AND c.relname = ?::text
        UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN tree ON inhparent = tree.oid)
      SELECT bool_and(relkind IN ('r', 'p', 'm')), max(block_count),
        sum(block_count * CASE WHEN relpages > 0 AND reltuples > 0 THEN reltuples / relpages ELSE %d END)::bigint
      FROM tree JOIN pg_catalog.pg_class USING (oid),
        coalesce(pg_catalog.pg_relation_size(oid) / current_setting('block_size')::int, 0) block_count
      HAVING count(*) > 0
      """
          .formatted(RELATIONS_SQL, ASSUMED_ROWS_PER_BLOCK);

  private static final String RELATION_IDS_SQL =
      """
      WITH RECURSIVE tree (oid, depth) AS (SELECT ?::regclass::oid, 0
        UNION SELECT inhrelid, 1 FROM pg_catalog.pg_inherits JOIN tree ON inhparent = tree.oid)
      SELECT oid FROM tree ORDER BY depth, oid
      """;

  /** What a plan assumes about a relation. */
  private record Definition(List<List<String>> relationIds, List<List<String>> columns) {
    static Definition read(Connection connection, String relationSql) throws SQLException {
      return new Definition(
          queryRows(connection, RELATION_IDS_SQL, relationSql),
          queryRows(connection, COLUMNS_SQL, relationSql));
    }
  }

  /** A domain has its base type. */
  private static final String COLUMNS_SQL =
      """
      WITH RECURSIVE typed AS (
        SELECT attnum, attname, atttypid AS type_id, atttypmod AS modifier FROM pg_catalog.pg_attribute
        WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT attnum, attname, typbasetype, typtypmod FROM typed JOIN pg_catalog.pg_type t ON t.oid = type_id WHERE typtype = 'd')
      SELECT attname, pg_catalog.format_type(type_id, modifier),
        CASE WHEN typnamespace = 'pg_catalog'::regnamespace THEN ltrim(typname, '_') ELSE '' END
      FROM typed JOIN pg_catalog.pg_type t ON t.oid = type_id WHERE typtype <> 'd' ORDER BY attnum
      """;

  private final PostgresEndpoint endpoint;
  private final SecretCipher cipher;
  private final Set<String> unlockedRelations = new LinkedHashSet<>();
  private final SetMultimap<String, Definition> definitions =
      Multimaps.synchronizedSetMultimap(HashMultimap.create());
  private volatile @Nullable Connection exporter;
  private volatile boolean isClosed;
  private @Nullable String snapshotId;
  private boolean hasRangeScans;

  PostgresDatabase(PostgresEndpoint endpoint, SecretCipher cipher) {
    this.endpoint = endpoint;
    this.cipher = cipher;
  }

  @Override
  public Optional<ForeignTable> findTable(ForeignName name) {
    String relationSql =
        QualifiedName.quoteIdentifier(name.schema())
            + "."
            + QualifiedName.quoteIdentifier(name.name());
    try (Connection connection = endpoint.openConnection(cipher)) {
      List<List<String>> sizes = queryRows(connection, SIZE_SQL, name.schema(), name.name());
      if (sizes.isEmpty()) {
        return Optional.empty();
      }
      List<String> size = sizes.getFirst();
      boolean hasStoredRows = size.getFirst().equals("t");
      Definition definition = Definition.read(connection, relationSql);
      definitions.put(relationSql, definition);
      List<List<String>> columnRows = definition.columns();
      ScanSource.PostgresTable source =
          new ScanSource.PostgresTable(
              name.toString(),
              endpoint,
              relationSql,
              hasStoredRows ? Long.parseLong(size.get(2)) : ASSUMED_VIEW_ROW_COUNT,
              hasStoredRows ? Long.parseLong(size.get(1)) : -1,
              columnRows.stream()
                  .filter(row -> !SHARED_TYPE_NAMES.contains(row.get(2)))
                  .map(List::getFirst)
                  .toList(),
              definition.relationIds().stream().map(List::getFirst).toList());
      List<TableColumn> columns =
          columnRows.stream()
              .map(row -> convertColumn(row.get(0), row.get(1), row.get(2)))
              .toList();
      if (columns.isEmpty()) {
        throw QueryException.createUnsupported("tables without columns");
      }
      return Optional.of(new ForeignPostgresTable(source, columns, this));
    } catch (SQLException failure) {
      throw endpoint.translateFailure(failure);
    }
  }

  /** A type that Crossdock lacks is text. PostgreSQL checks NOT NULL itself. */
  private static TableColumn convertColumn(String name, String typeSql, String elementTypeName) {
    if (!SHARED_TYPE_NAMES.contains(elementTypeName)) {
      return TableColumn.of(name, DataType.TEXT);
    }
    String nameSql = QualifiedName.quoteIdentifier(name);
    try {
      return SqlParser.parseColumns(nameSql + " " + typeSql).getFirst().toTableColumn();
    } catch (QueryException _) {
      // A modifier such as that of numeric(50, 2) exceeds Crossdock's, although the values may not.
      String plainType = elementTypeName + (typeSql.endsWith("[]") ? "[]" : "");
      return SqlParser.parseColumns(nameSql + " " + plainType).getFirst().toTableColumn();
    }
  }

  @Override
  public Map<String, List<String>> listTables() {
    try (Connection connection = endpoint.openConnection(cipher)) {
      return queryRows(
              connection,
              "SELECT nspname, relname %s AND nspname !~ '^pg_' AND nspname <> 'information_schema' AND has_table_privilege(c.oid, 'SELECT, INSERT')"
                  .formatted(RELATIONS_SQL))
          .stream()
          .collect(
              Collectors.groupingBy(
                  List::getFirst, Collectors.mapping(List::getLast, Collectors.toList())));
    } catch (SQLException failure) {
      throw endpoint.translateFailure(failure);
    }
  }

  /** Locks the relation before the snapshot is taken, or else before its first scan. */
  synchronized void addReadRelation(ScanSource.PostgresTable source) {
    unlockedRelations.add(source.relationSql());
  }

  synchronized List<Split> planSplits(ScanSource.PostgresTable source) {
    String snapshot = exportSnapshot();
    int splitCount =
        hasRangeScans
            ? Math.clamp(source.blockCount() / MIN_SPLIT_BLOCK_COUNT, 1, endpoint.getParallelism())
            : 1;
    long blockCount = Math.ceilDiv(source.blockCount(), splitCount);
    return IntStream.range(0, splitCount)
        .<Split>mapToObj(index ->
            new Split.Postgres(
                snapshot,
                index,
                index * blockCount,
                index == splitCount - 1 ? null : (index + 1) * blockCount,
                1 + source.rowCount() / splitCount))
        .toList();
  }

  /**
   * The locks keep TRUNCATE and VACUUM FULL from moving rows between two splits. The transaction is
   * READ COMMITTED, so its snapshot follows the statements for whose locks it has waited.
   */
  private String exportSnapshot() {
    try {
      Connection connection = exporter;
      if (connection == null) {
        connection = endpoint.openConnection(cipher);
        exporter = connection;
        if (isClosed) {
          connection.close();
        }
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        hasRangeScans =
            connection.getMetaData().getDatabaseMajorVersion() >= FIRST_VERSION_WITH_RANGE_SCANS;
      }
      for (String relationSql : unlockedRelations) {
        var _ = queryRows(connection, "SELECT FROM %s LIMIT 0".formatted(relationSql));
      }
      if (snapshotId == null) {
        snapshotId =
            queryRows(connection, "SELECT pg_catalog.pg_export_snapshot()").getFirst().getFirst();
      }
      for (String relationSql : unlockedRelations) {
        if (!definitions
            .get(relationSql)
            .equals(Set.of(Definition.read(connection, relationSql)))) {
          throw endpoint.createRedefinitionError(relationSql);
        }
      }
      unlockedRelations.clear();
      return snapshotId;
    } catch (SQLException failure) {
      throw endpoint.translateFailure(failure);
    }
  }

  Connection openConnection() {
    try {
      return endpoint.openConnection(cipher);
    } catch (SQLException failure) {
      throw endpoint.translateFailure(failure);
    }
  }

  static List<List<String>> queryRows(Connection connection, String sql, String... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      List<List<String>> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.add(result.getString(column));
          }
          rows.add(row);
        }
      }
      return rows;
    }
  }

  @Override
  public void close() {
    isClosed = true;
    Connection connection = exporter;
    if (connection != null) {
      PostgresEndpoint.abortConnection(connection);
    }
  }
}
