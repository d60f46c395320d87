package io.crossdock.master.system;

import io.crossdock.metastore.system.SystemTable;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Response;
import io.crossdock.rpc.Transport;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables of the schema {@code system}. Gathers the rows of distributed ones from all masters.
 */
public final class SystemCatalog {
  public static final String SCHEMA_NAME = "system";

  private static final Logger LOGGER = LoggerFactory.getLogger(SystemCatalog.class);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

  /** Asks a master for its own rows of a distributed table. */
  public record GetSystemRows(String tableName) {}

  /** The reply to {@link GetSystemRows}. */
  public record SystemRows(List<List<ScalarValue>> rows) {}

  private final List<SystemTable<?>> tables = new CopyOnWriteArrayList<>();
  private final Supplier<List<Connection>> peerConnections;

  public SystemCatalog(Transport transport, Supplier<List<Connection>> peerConnections) {
    this.peerConnections = peerConnections;
    transport.registerHandler(
        GetSystemRows.class,
        (request, context) ->
            Thread.startVirtualThread(() -> {
              try {
                context.reply(
                    new SystemRows(readLocalRows(request.tableName(), SystemTable::isDistributed)));
              } catch (RuntimeException e) {
                context.replyFailure(e);
              }
            }));
  }

  public void addTable(SystemTable<?> table) {
    tables.add(table);
  }

  List<String> listTableNames() {
    return tables.stream().map(SystemTable::name).distinct().toList();
  }

  public Optional<List<DataType.Field>> findColumns(String tableName) {
    return findRowType(tableName).map(type -> RecordColumns.getColumns(type, false));
  }

  /** Returns the columns of {@link #readRows}, which include each {@link InternalColumn}. */
  List<String> listRowColumnNames(String tableName) {
    return RecordColumns.getColumns(findRowType(tableName).orElseThrow(), true).stream()
        .map(DataType.Field::name)
        .toList();
  }

  private Optional<Class<?>> findRowType(String tableName) {
    return tables.stream()
        .filter(table -> table.name().equals(tableName))
        .findFirst()
        .map(SystemTable::rowType);
  }

  /** Returns the current rows. Those of a master that does not answer are omitted. Blocks. */
  List<List<ScalarValue>> readRows(String tableName) {
    List<CompletableFuture<Response<SystemRows>>> replies = new ArrayList<>();
    if (tables.stream()
        .anyMatch(table -> table.name().equals(tableName) && table.isDistributed())) {
      for (Connection peer : peerConnections.get()) {
        replies.add(
            peer.request(Lane.QUERY, new GetSystemRows(tableName), SystemRows.class, PEER_TIMEOUT));
      }
    }
    List<List<ScalarValue>> rows = readLocalRows(tableName, _ -> true);
    for (CompletableFuture<Response<SystemRows>> reply : replies) {
      try {
        rows.addAll(reply.join().message().rows());
      } catch (CompletionException e) {
        LOGGER.warn("system.{} omits the rows of one master: {}", tableName, e.getMessage());
      }
    }
    return rows;
  }

  private List<List<ScalarValue>> readLocalRows(
      String tableName, Predicate<SystemTable<?>> filter) {
    List<List<ScalarValue>> rows = new ArrayList<>();
    for (SystemTable<?> table : tables) {
      if (table.name().equals(tableName) && filter.test(table)) {
        table.rowSupplier().get().forEach(row -> rows.add(RecordColumns.getValues(row)));
      }
    }
    return rows;
  }
}
