package io.crossdock.master.migration;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.stream.OutputReplanner;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.PlanDefect;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.rpc.VersionRange;
import io.crossdock.sql.stream.CorrectedFunctions;
import io.crossdock.sql.stream.PlanDefects;
import io.crossdock.sql.stream.Version5Defects;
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
 * Stops the outputs of earlier releases that have {@link PlanDefects}. It runs once, before the
 * cluster version is raised.
 */
final class DefectivePlanUpgrade {
  /** Shows that no plan of an earlier cluster version is unchecked. */
  record PlanCheck(int clusterVersion) {}

  private static final Keyspace<PlanCheck> CHECKS =
      new Keyspace<>("stream_plan_checks", PlanCheck.class);
  private static final String KEY = "complete";
  private static final String ERROR_PREFIX = "the plan of an earlier release";

  /** Ends the error of an output that an earlier release has stopped for its plan. */
  private static final String EARLIER_ERROR_SUFFIX = ", or accept that with RESUME JOB";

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
      findStoredError(output)
          .or(() ->
              findDefect(snapshot, output)
                  .map(defect ->
                      "%s %s; %s".formatted(ERROR_PREFIX, defect, output.describeRebuild())))
          .ifPresent(
              error -> log.update(transaction -> stopOutput(transaction, output.getId(), error)));
    }
    log.update(transaction -> {
      transaction.list(CHECKS).keySet().forEach(key -> transaction.remove(CHECKS, key));
      transaction.put(CHECKS, KEY, new PlanCheck(ClusterVersion.getVersion(snapshot)));
    });
  }

  /** Returns the cause for which an earlier upgrade has stopped {@code output}. */
  private static Optional<String> findStoredError(StreamOutput output) {
    return Optional.ofNullable(output.error())
        .filter(error -> error.startsWith(ERROR_PREFIX) || error.endsWith(EARLIER_ERROR_SUFFIX))
        .map(error ->
            error.replace(EARLIER_ERROR_SUFFIX, "").replace(", which RESUME JOB accepts", ""));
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
    StreamPlan stored = output.spec().plan();
    return PlanDefects.findDefect(stored, stageIdsWithState, () -> current)
        .or(() -> current.flatMap(plan -> OutdatedColumns.findDefect(output, plan)))
        .or(() ->
            current
                .filter(_ -> !output.isTableSink())
                .flatMap(plan -> PlanDefects.findPaddedResult(stored, plan)))
        .or(() -> canReviseRows(output) ? PlanDefects.findIgnoredFall(stored) : Optional.empty())
        .or(() ->
            predatesVersion5(snapshot, output)
                ? CorrectedFunctions.findDefect(stored)
                    .or(() -> CorrectedFunctions.findLiteralDefect(output.streamSqlTexts()))
                : Optional.empty())
        .or(() -> Version5Defects.findDefect(stored, current.orElse(null), output.streamSqlTexts()))
        .or(() ->
            // The search path is not stored, so a query that plans with any path can be valid.
            errors.size() == searchPaths.size()
                ? describeInvalidQuery(snapshot, errors)
                : Optional.empty());
  }

  private static boolean canReviseRows(StreamOutput output) {
    TopicTarget topic = output.spec().topic();
    return topic == null
        ? output.sinkName() == null
        : SourceEncoding.parseOptions(topic.connection().options()).envelope()
            == SourceEncoding.Envelope.UPSERT;
  }

  /**
   * After an upgrade to version 5, only the start offsets of a view of a source still show that. A
   * resumed sink has those of its predecessor.
   */
  private static boolean predatesVersion5(MetadataSnapshot snapshot, StreamOutput output) {
    return ClusterVersion.getVersion(snapshot) < VersionRange.VERSION_5
        || (output.sinkName() == null
            && output.listInputs().stream()
                .anyMatch(input ->
                    StreamCatalog.getStartOffsets(snapshot, input).positions().values().stream()
                        .allMatch(position -> position.backlogEndOffset() == null)));
  }

  /** A plan of cluster version 4 or earlier whose query no longer plans can have any defect. */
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
            "may give wrong rows: it cannot be checked, because its query is now invalid (SQLSTATE %s)"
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

  private static void stopOutput(MetadataTransaction transaction, String outputId, String error) {
    // Once another master has completed the check, a statement can have accepted the defect.
    if (transaction.get(CHECKS, KEY).isPresent()
        || transaction.get(PlanDefect.KEYSPACE, outputId).isPresent()) {
      return;
    }
    StreamOutput output = transaction.get(StreamCatalog.OUTPUTS, outputId).orElseThrow();
    transaction.put(
        StreamCatalog.OUTPUTS, outputId, PlanDefect.failOutput(transaction, output, error));
    transaction
        .get(JobLease.KEYSPACE, output.spec().jobId())
        .ifPresent(lease -> lease.advanceEpoch(transaction));
  }
}
