package io.crossdock.connectors.postgres;

import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PostgresEndpoint;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.Split;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one split through a cursor. One thread reads at a time, and any can close it. */
final class PostgresReader implements AutoCloseable {
  private static final int FIRST_FETCH_ROW_COUNT = 64;
  private static final int MAX_FETCH_ROW_COUNT = 16_384;
  private static final long TARGET_FETCH_BYTES = 4 << 20;

  private final PostgresEndpoint endpoint;
  private final String relationSql;
  private final Split.Postgres split;
  private final SecretCipher cipher;
  private final List<DataType> types;
  private final ScanQuery query;
  private volatile @Nullable PreparedStatement statement;
  private volatile @Nullable Connection connection;
  private volatile boolean isClosed;
  private @Nullable ResultSet rows;
  private int fetchRowCount = FIRST_FETCH_ROW_COUNT;

  PostgresReader(
      PlanNode.TableScan scan,
      Split.Postgres split,
      List<RuntimeFilter> runtimeFilters,
      SecretCipher cipher) {
    ScanSource.PostgresTable table = (ScanSource.PostgresTable) scan.source();
    endpoint = table.endpoint();
    relationSql = table.relationSql();
    this.split = split;
    this.cipher = cipher;
    types = scan.columns().stream().map(column -> column.column().type()).toList();
    query = new ScanQuery(scan, split, runtimeFilters);
  }

  /** Returns a new batch, or nothing at the end. Blocks. */
  Optional<RowBatch> readBatch() {
    try {
      if (rows == null) {
        rows = executeQuery();
      }
      return readRows(rows);
    } catch (SQLException failure) {
      throw String.valueOf(failure.getMessage()).contains(ScanQuery.REPLACEMENT_MARKER)
          ? endpoint.createRedefinitionError(relationSql)
          : endpoint.translateFailure(failure);
    }
  }

  private ResultSet executeQuery() throws SQLException {
    Connection opened = endpoint.openConnection(cipher);
    connection = opened;
    if (isClosed) {
      opened.close();
    }
    try (java.sql.Statement setup = opened.createStatement()) {
      setup.execute(
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT '%s'"
              .formatted(split.snapshotId().replace("'", "''")));
    } catch (SQLException failure) {
      if (!Set.of("22023", "42704").contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "catalog \"%s\" no longer has the statement's snapshot, because its server or the statement's master has failed"
              .formatted(endpoint.catalogName()),
          failure);
    }
    lockRelation(opened);
    PreparedStatement prepared = opened.prepareStatement(query.getSql());
    statement = prepared;
    List<String> parameters = query.getParameters();
    for (int index = 0; index < parameters.size(); index++) {
      // The server gives the text the type of the column.
      prepared.setObject(index + 1, parameters.get(index), Types.OTHER);
    }
    prepared.setFetchSize(fetchRowCount);
    return prepared.executeQuery();
  }

  /**
   * The master holds the same lock, so this waits only behind an exclusive request that waits for
   * the master. The server cannot detect that deadlock, which blocks all clients of the relation.
   */
  private void lockRelation(Connection opened) throws SQLException {
    try (java.sql.Statement lock = opened.createStatement()) {
      lock.execute(
          "SET LOCAL lock_timeout = '1s'; SELECT FROM %s LIMIT 0; SET LOCAL lock_timeout TO DEFAULT"
              .formatted(relationSql));
    } catch (SQLException failure) {
      if (!"55P03".equals(failure.getSQLState())) {
        throw failure;
      }
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "another client of catalog \"%s\" waits for an exclusive lock on %s; repeat the statement"
              .formatted(endpoint.catalogName(), relationSql),
          failure);
    }
  }

  private Optional<RowBatch> readRows(ResultSet source) throws SQLException {
    List<FlatVector> vectors = types.stream().map(FlatVector::create).toList();
    int rowCount = 0;
    long byteCount = 0;
    while (rowCount < RowBatch.MAX_ROW_COUNT && byteCount < TARGET_FETCH_BYTES && source.next()) {
      for (int index = 0; index < vectors.size(); index++) {
        // The driver returns the server's text without a copy, and decodes only a bytea.
        byte[] bytes = source.getBytes(index + 1);
        FlatVector vector = vectors.get(index);
        if (bytes == null) {
          vector.appendNull();
          continue;
        } else if (types.get(index).kind() == TypeKind.BYTEA) {
          ((BytesVector) vector).appendBytes(bytes);
        } else {
          ValueText.appendParsed(bytes, 0, bytes.length, ZoneOffset.UTC, vector);
        }
        byteCount += bytes.length;
      }
      rowCount++;
      if (rowCount % FIRST_FETCH_ROW_COUNT == 0) {
        adaptFetchSize(source, byteCount / rowCount);
      }
    }
    return rowCount == 0
        ? Optional.empty()
        : Optional.of(new RowBatch(List.copyOf(vectors), rowCount));
  }

  /** The first fetch is small, so that a LIMIT or a table of large values reads little. */
  private void adaptFetchSize(ResultSet source, long rowBytes) throws SQLException {
    fetchRowCount =
        Math.clamp(
            TARGET_FETCH_BYTES / Math.max(1, rowBytes),
            1,
            Math.min(MAX_FETCH_ROW_COUNT, 2 * fetchRowCount));
    source.setFetchSize(fetchRowCount);
  }

  /** A server notices a closed connection only when it sends, so this also cancels the query. */
  @Override
  public void close() {
    isClosed = true;
    Connection opened = connection;
    PreparedStatement running = statement;
    if (opened != null) {
      Thread.startVirtualThread(() -> {
        try {
          if (running != null) {
            running.cancel();
          }
        } catch (SQLException _) {
          // The query ends at its next row.
        } finally {
          PostgresEndpoint.abortConnection(opened);
        }
      });
    }
  }
}
