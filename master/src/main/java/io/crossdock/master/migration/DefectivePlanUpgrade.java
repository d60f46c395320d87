package io.crossdock.master.migration;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.stream.OutputReplanner;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.rpc.VersionRange;
import io.crossdock.sql.stream.PlanDefects;
import io.crossdock.streaming.migration.OutdatedColumns;
import io.crossdock.streaming.migration.OutputUpgrade;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stops the outputs that have {@link PlanDefects}. They keep their rows, state and offsets. A
 * master of 5caccb41 can add such an output until the upgrade is finalized, so each start repeats
 * the check until one has followed that.
 */
final class DefectivePlanUpgrade {
  /** Shows that no plan of an earlier cluster version is unchecked. */
  record PlanCheck(int clusterVersion) {}

  private static final Keyspace<PlanCheck> CHECKS =
      new Keyspace<>("stream_plan_checks", PlanCheck.class);
  private static final String KEY = "latest";

  private final BiFunction<MetadataTransaction, List<String>, StatementScope> scopeFactory;

  /** {@code scopeFactory} returns a superuser's scope with a search path. */
  DefectivePlanUpgrade(BiFunction<MetadataTransaction, List<String>, StatementScope> scopeFactory) {
    this.scopeFactory = scopeFactory;
  }

  void stopDefectiveOutputs(MetadataLog log) {
    MetadataSnapshot snapshot = log.readSnapshot();
    if (snapshot.get(CHECKS, KEY).isPresent()) {
      return;
    }
    for (StreamOutput output : snapshot.list(StreamCatalog.OUTPUTS).values()) {
      // RESUME JOB accepts a defect, so it stops an output only once.
      if (snapshot.get(CHECKS, buildKey(output)).isEmpty()) {
        findDefect(snapshot, output)
            .ifPresent(
                defect -> log.update(transaction -> stopOutput(transaction, output, defect)));
      }
    }
    int version = ClusterVersion.getVersion(snapshot);
    if (version >= VersionRange.VERSION_5) {
      log.update(transaction -> {
        transaction.list(CHECKS).keySet().forEach(key -> transaction.remove(CHECKS, key));
        transaction.put(CHECKS, KEY, new PlanCheck(version));
      });
    }
  }

  private Optional<String> findDefect(MetadataSnapshot snapshot, StreamOutput output) {
    MetadataTransaction transaction = OutputReplanner.restoreInputNames(snapshot, output);
    Set<Integer> stageIdsWithState =
        StreamCatalog.listState(snapshot, StreamCatalog.STATE_FILES, output.getId())
            .values()
            .stream()
            .map(file -> file.segment().stageId())
            .collect(Collectors.toSet());
    List<QueryException> errors = new ArrayList<>();
    List<List<String>> searchPaths = OutputUpgrade.listSearchPaths(transaction, output);
    Optional<StreamPlan> current =
        searchPaths.stream()
            .flatMap(searchPath ->
                OutputReplanner.planQuery(
                    output, scopeFactory.apply(transaction, searchPath), errors::add)
                    .stream())
            .findFirst();
    return PlanDefects.findDefect(output.spec().plan(), stageIdsWithState, () -> current)
        .or(() -> current.flatMap(plan -> OutdatedColumns.findDefect(output, plan)))
        .or(() ->
            // The search path is not stored, so a query that plans with any path can be valid.
            errors.size() == searchPaths.size()
                ? describeInvalidQuery(snapshot, errors)
                : Optional.empty());
  }

  /**
   * A plan whose query no longer plans can have any defect. The last master of an upgrade starts
   * before the finalization and sees all earlier plans, so a later start stops no output for that.
   */
  private static Optional<String> describeInvalidQuery(
      MetadataSnapshot snapshot, List<QueryException> errors) {
    if (ClusterVersion.getVersion(snapshot) >= VersionRange.VERSION_5
        || errors.stream()
            .anyMatch(error -> isSystemFailure(error) || namesInternalFunction(error))) {
      return Optional.empty();
    }
    return errors.stream()
        .map(QueryException::getSqlState)
        .filter(Set.of(SqlState.AMBIGUOUS_COLUMN, SqlState.UNDEFINED_FUNCTION)::contains)
        .findFirst()
        .map(state ->
            "may give wrong rows, which RESUME JOB accepts: it cannot be checked, because its query is now invalid (SQLSTATE %s)"
                .formatted(state.getCode()));
  }

  /** 20858241 accepted the internal names of four functions, which its plans can still call. */
  private static boolean namesInternalFunction(QueryException error) {
    return error.getSqlState() == SqlState.UNDEFINED_FUNCTION
        && error.getMessage().contains("checked_");
  }

  /** Such an error, as that of an unreachable warehouse, shows nothing about the query. */
  private static boolean isSystemFailure(QueryException error) {
    return Stream.of("53", "57", "58", "XX").anyMatch(error.getSqlState().getCode()::startsWith);
  }

  /** Returns the key that shows that the output has been stopped for its present query. */
  private static String buildKey(StreamOutput output) {
    return output.getId() + "/" + output.sql().hashCode();
  }

  private static void stopOutput(
      MetadataTransaction transaction, StreamOutput checked, String defect) {
    StreamOutput output = transaction.get(StreamCatalog.OUTPUTS, checked.getId()).orElse(null);
    if (output == null || !output.sql().equals(checked.sql())) {
      return;
    }
    String error =
        "the plan of an earlier release %s; %s".formatted(defect, output.describeRebuild());
    transaction.put(
        CHECKS, buildKey(output), new PlanCheck(ClusterVersion.getVersion(transaction)));
    if (!error.equals(output.error())) {
      transaction.remove(StreamCatalog.FAILED_JOINS, output.getId());
      transaction.put(
          StreamCatalog.OUTPUTS,
          output.getId(),
          output.withStatus(StreamOutput.Status.FAILED, error));
      transaction
          .get(JobLease.KEYSPACE, output.spec().jobId())
          .ifPresent(lease -> lease.advanceEpoch(transaction));
    }
  }
}
