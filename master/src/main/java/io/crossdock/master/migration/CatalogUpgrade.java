package io.crossdock.master.migration;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.ddl.ViewDependencies;
import io.crossdock.master.statement.query.BoundView;
import io.crossdock.master.statement.query.CatalogResolver;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.statement.stream.OutputReplanner;
import io.crossdock.master.system.NodeVersions;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.plan.IdAllocator;
import io.crossdock.rpc.VersionRange;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.streaming.migration.OutputUpgrade;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts the views, jobs and stream outputs that earlier releases stored. Each object takes one
 * log entry and is converted once, so every master runs the upgrade when it starts.
 */
public final class CatalogUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogUpgrade.class);

  /** Matches at least every text with AS OF or a listing of snapshots. */
  private static final Pattern VERSION_PATTERN = Pattern.compile("(?i)\\bof\\b|\\$snapshots");

  private final StatementServices services;

  public CatalogUpgrade(StatementServices services) {
    this.services = services;
  }

  /** Blocks. Call it before the master adopts a job or accepts a session. */
  public void upgradeCatalog() {
    MetadataLog log = services.context().log();
    MetadataSnapshot snapshot = log.readSnapshot();
    snapshot
        .list(Relations.KEYSPACE)
        .forEach((key, relation) -> {
          if (isUnboundView(snapshot, relation)) {
            log.update(transaction ->
                transaction
                    .get(Relations.KEYSPACE, key)
                    .filter(view -> isUnboundView(transaction, view))
                    .ifPresent(view -> bindView(transaction, view)));
          } else if (mayLackVersionInputs(snapshot, relation)) {
            log.update(transaction ->
                transaction
                    .get(Relations.KEYSPACE, key)
                    .filter(view -> mayLackVersionInputs(transaction, view))
                    .ifPresent(view -> bindVersionInputs(transaction, view)));
          }
        });
    snapshot
        .list(DurableJob.KEYSPACE)
        .forEach((name, job) -> {
          if (!job.withScheduleTimeZone().equals(job)) {
            log.update(transaction ->
                transaction
                    .get(DurableJob.KEYSPACE, name)
                    .ifPresent(current ->
                        transaction.put(
                            DurableJob.KEYSPACE, name, current.withScheduleTimeZone())));
          }
        });
    new OutputUpgrade(
            this::listInputs,
            (transaction, output, searchPath) ->
                OutputReplanner.planOutput(output, createScope(transaction, searchPath)))
        .upgradeOutputs(log);
    new DefectivePlanUpgrade(this::createScope).stopDefectiveOutputs(log);
    SinkTableUpgrade.unlockTables(log);
    log.update(this::raiseToMinVersion);
  }

  /**
   * Finalizes the upgrade from a release that cannot run beside this one. The handshake refuses its
   * nodes, and from this entry on they refuse the log, whose new components they would drop.
   */
  private void raiseToMinVersion(MetadataTransaction transaction) {
    int minVersion = VersionRange.SUPPORTED.minVersion();
    if (ClusterVersion.getVersion(transaction) < minVersion
        && !transaction.list(Role.KEYSPACE).isEmpty()) {
      NodeVersions.raiseVersion(transaction, minVersion);
      ViewDependencies.bindFunctions(createScope(transaction, List.of()));
      StreamCatalog.trackInputNames(transaction);
    }
  }

  private static boolean isUnboundView(MetadataView metadata, Relation relation) {
    return relation.kind() == Relation.Kind.VIEW
        && metadata.get(ViewBinding.KEYSPACE, relation.id()).isEmpty();
  }

  /** Format 2 did not record the tables that a view reads with AS OF or as a listing. */
  private static boolean mayLackVersionInputs(MetadataView metadata, Relation relation) {
    return metadata
            .get(ViewBinding.KEYSPACE, relation.id())
            .filter(binding -> !binding.recordsVersions())
            .isPresent()
        && VERSION_PATTERN.matcher(requireNonNull(relation.definitionSql())).find();
  }

  private void bindVersionInputs(MetadataTransaction transaction, Relation view) {
    ViewBinding binding = transaction.get(ViewBinding.KEYSPACE, view.id()).orElseThrow();
    List<ViewBinding.Input> inputs = new ArrayList<>(binding.inputs());
    try {
      BoundView.of(view, transaction)
          .describePlan(createScope(transaction, List.of(view.schemaName())))
          .resolvedInputs()
          .stream()
          .filter(input -> input.version() != null && !binding.inputs().contains(input))
          .forEach(inputs::add);
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.warn("View {} is invalid: {}", view.getQualifiedName(), e.toString());
      return;
    }
    transaction.put(
        ViewBinding.KEYSPACE,
        view.id(),
        new ViewBinding(
            binding.timeZone(),
            binding.operations(),
            List.copyOf(inputs),
            true,
            binding.inputIds(),
            binding.functions()));
  }

  private void bindView(MetadataTransaction transaction, Relation view) {
    try {
      ViewBinding binding =
          ViewDependencies.resolveView(
                  new ParsedQuery(requireNonNull(view.definitionSql())),
                  createScope(
                      transaction,
                      SessionSettings.DEFAULTS
                          .withValue("search_path", requireNonNull(view.searchPath()))
                          .getSearchPath(view.ownerName())))
              .binding();
      transaction.put(ViewBinding.KEYSPACE, view.id(), binding.withTimeZone(null));
    } catch (RuntimeException | StackOverflowError e) {
      // One invalid view or unreadable table must not keep the master from starting.
      LOGGER.warn(
          "View {} is invalid and stays unbound: {}", view.getQualifiedName(), e.toString());
    }
  }

  private List<ViewBinding.Input> listInputs(
      MetadataTransaction transaction, String createSql, List<String> searchPath) {
    StatementScope scope =
        createScope(transaction, searchPath).withPlanEvaluator(PlanEvaluator.DESCRIBING);
    CatalogResolver resolver = new CatalogResolver(scope);
    try {
      Statement statement = SqlParser.parseStatements(createSql).getFirst().statement();
      new SqlPlanner(resolver, scope.getEvaluationContext(), new IdAllocator())
          .planQuery(
              statement instanceof Statement.CreateSink sink
                  ? sink.query()
                  : ((Statement.CreateMaterializedView) statement).query(),
              List.of());
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.debug("A stream's query is invalid with search_path {}", searchPath, e);
    }
    return resolver.getResolvedInputs();
  }

  StatementScope createScope(MetadataTransaction transaction, List<String> searchPath) {
    return OutputReplanner.createScope(services, transaction, searchPath);
  }
}
