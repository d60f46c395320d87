package io.crossdock.master.statement.foreign;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.CatalogDefinition;
import io.crossdock.metastore.catalog.Secret;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.Statement;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The other systems of one statement. All its references to a table get one version. Thread-safe.
 */
public final class ForeignCatalogs {
  private static final Duration CANCELLATION_POLL_INTERVAL = Duration.ofMillis(50);

  private final Map<String, ForeignCatalog> catalogs = new ConcurrentHashMap<>();
  private final Map<ForeignName, ForeignTable> tables = new ConcurrentHashMap<>();

  private final MasterContext context;
  private volatile boolean hasOwner;
  private volatile boolean hasExportedSnapshot;

  public ForeignCatalogs(MasterContext context) {
    this.context = context;
  }

  /** Closes the catalogs with {@code statementPin}, so that they can hold snapshots until then. */
  public void closeWith(SnapshotPins.Pin statementPin) {
    hasOwner = true;
    statementPin.addCloseAction(() -> catalogs.values().forEach(ForeignCatalog::close));
  }

  /** Returns the splits of {@code source}, which this statement has resolved. Blocks. */
  public List<Split> planSplits(ScanSource.PostgresTable source) {
    if (!hasOwner) {
      throw QueryException.createUnsupported("a PostgreSQL table in this kind of statement");
    }
    PostgresDatabase database =
        (PostgresDatabase) requireNonNull(catalogs.get(source.endpoint().catalogName()));
    hasExportedSnapshot = true;
    return callCancellably(() -> database.planSplits(source));
  }

  /** Returns whether a planned split is readable only while this master's connection is open. */
  public boolean hasExportedSnapshot() {
    return hasExportedSnapshot;
  }

  /** Returns what a query reads for {@code name}, after checking the user's privilege. */
  public Relation resolveRelation(ForeignName name, MetadataView view, AccessControl access) {
    return name.schema().equals("information_schema") && name.name().equals("tables")
        ? listTables(name.catalog(), view, access)
        : getTable(name, Statement.Privilege.SELECT, view, access).getRelation();
  }

  /** The check precedes every request, so a role learns nothing about other tables. */
  public ForeignTable getTable(
      ForeignName name, Statement.Privilege privilege, MetadataView view, AccessControl access) {
    ForeignCatalog catalog = getCatalog(name.catalog(), view);
    access.checkForeignTable(name, privilege);
    return tables.computeIfAbsent(
        name,
        _ ->
            callCancellably(() -> catalog.findTable(name))
                .orElseThrow(() ->
                    new QueryException(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"%s\" does not exist".formatted(name))));
  }

  private Relation listTables(String catalogName, MetadataView view, AccessControl access) {
    ForeignCatalog catalog = getCatalog(catalogName, view);
    access.checkCatalog(catalogName);
    List<List<ScalarValue>> rows = new ArrayList<>();
    callCancellably(catalog::listTables)
        .forEach((schema, names) ->
            names.stream()
                .filter(name ->
                    Stream.of(Statement.Privilege.SELECT, Statement.Privilege.INSERT)
                        .anyMatch(privilege ->
                            access.hasForeignPrivilege(
                                new ForeignName(catalogName, schema, name), privilege)))
                .forEach(name ->
                    rows.add(
                        Stream.of(catalogName, schema, name)
                            .<ScalarValue>map(ScalarValue::ofText)
                            .toList())));
    return new Relation.Rows(
        Stream.of("table_catalog", "table_schema", "table_name")
            .map(name -> new DataType.Field(name, DataType.TEXT))
            .toList(),
        rows);
  }

  private ForeignCatalog getCatalog(String name, MetadataView view) {
    CatalogDefinition definition = CatalogDefinition.getDefinition(view, name);
    return catalogs.computeIfAbsent(
        name,
        _ -> {
          Map<String, String> ciphertexts = new HashMap<>(definition.secretNames());
          ciphertexts.replaceAll(
              (_, secretName) -> view.get(Secret.KEYSPACE, secretName).orElseThrow().ciphertext());
          return CatalogConnector.getConnector(definition.connectorName())
              .openCatalog(definition, ciphertexts, context);
        });
  }

  /** Runs {@code call} on another thread, so that a silent system cannot delay a cancellation. */
  static <T> T callCancellably(Supplier<T> call) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
    while (true) {
      CancellationCheck.throwIfCancelled();
      try {
        return result.get(CANCELLATION_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        // The loop checks the cancellation again.
      } catch (ExecutionException failure) {
        throw QueryException.from(requireNonNull(failure.getCause()));
      } catch (InterruptedException failure) {
        Thread.currentThread().interrupt();
        throw QueryException.from(failure);
      }
    }
  }
}
