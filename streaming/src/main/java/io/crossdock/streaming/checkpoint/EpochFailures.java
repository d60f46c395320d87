package io.crossdock.streaming.checkpoint;

import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.stream.JoinedVersions;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which failures of one epoch stop an output. Each handler returns what must restart. Not
 * thread-safe.
 */
final class EpochFailures {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochFailures.class);
  private static final int MAX_OUTPUT_FAILURE_COUNT = 5;
  private static final String RESOURCE_ERROR_CLASS = "53";

  /**
   * The SQLSTATE classes of failures of the environment: connection, operator intervention and
   * system error.
   */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "57", "58");

  /**
   * The SQLSTATE classes of failures that a restart may resolve: insufficient resources and
   * internal error.
   */
  private static final Set<String> RETRYABLE_ERROR_CLASSES = Set.of(RESOURCE_ERROR_CLASS, "XX");

  /**
   * A failure after which tasks restart.
   *
   * @param outputIds those whose deployments restart; none if the whole job must
   */
  record Restart(String error, List<String> outputIds) {}

  private final JobEpoch job;
  private final MetadataLog log;
  private final StreamTables tables;
  private final JobHistory history;
  private final Map<String, String> outputErrors = new TreeMap<>();
  private final Map<String, QueryException> dataErrors = new TreeMap<>();
  private final Map<String, JoinedVersions> failedJoins = new TreeMap<>();

  EpochFailures(JobEpoch job, MetadataLog log, StreamTables tables, JobHistory history) {
    this.job = job;
    this.log = log;
    this.tables = tables;
    this.history = history;
  }

  /** Logs the status of the failed outputs, and can start the next epoch in the same entry. */
  void logFailures(CheckpointLog checkpointLog, boolean endsEpoch) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    dataErrors.forEach((outputId, error) ->
        snapshot
            .get(StreamCatalog.OUTPUTS, outputId)
            .ifPresent(
                output -> outputErrors.put(outputId, tables.storeError(snapshot, output, error))));
    checkpointLog.failOutputs(outputErrors, failedJoins, endsEpoch);
    outputErrors.clear();
    dataErrors.clear();
    failedJoins.clear();
  }

  Restart handleFailure(OutputFailedException failure) {
    String message = String.valueOf(failure.getMessage());
    outputErrors.put(failure.getOutputId(), message);
    return new Restart(message, List.of(failure.getOutputId()));
  }

  /** Returns empty unless one of {@code outputs} has a future clock. */
  Optional<Restart> handleFutureClocks(List<StreamOutput> outputs, FutureClocks clocks) {
    Map<String, String> errors = new TreeMap<>();
    for (StreamOutput output : outputs) {
      clocks
          .findError(log.getLocalSnapshot(), output)
          .ifPresent(error -> errors.put(output.getId(), error));
    }
    outputErrors.putAll(errors);
    errors.keySet().forEach(outputId -> failedJoins.put(outputId, JoinedVersions.UNKNOWN));
    return errors.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Restart(
                "the now() of %d outputs is in the future".formatted(errors.size()),
                List.copyOf(errors.keySet())));
  }

  Restart handleFailure(TableCommitException failure) {
    QueryException error = QueryException.from(failure);
    return handleOutputFailure(
        "the access to a table",
        List.of(failure.getOutputId()),
        classifyTableError(error.getSqlState()),
        error.getMessage());
  }

  /** An outage of a sink's brokers does not restart the job. */
  Optional<Restart> handlePublicationFailure(StreamReport.PublicationFailed failure) {

    SqlState sqlState = classifyTableError(failure.sqlState());
    if (TRANSIENT_ERROR_CLASSES.contains(sqlState.getCode().substring(0, 2))) {
      LOGGER.warn(
          "Stream job {} will publish output {} again: {}",
          job,
          failure.outputId(),
          failure.message());
      history.setPublicationError(failure.outputId(), failure.message());
      return Optional.empty();
    }
    return Optional.of(
        handleOutputFailure(
            "a publication", List.of(failure.outputId()), sqlState, failure.message()));
  }

  Restart handleTaskFailure(
      StreamReport.TaskFailed failure, Deployment deployment, long nowMillis) {
    NodeAddress worker = deployment.workers().get(failure.workerIndex());
    Long loadId = failure.loadCheckpointId();
    // Another worker may find a missing state file, if this one has not mounted the warehouse.
    boolean isIoError =
        failure.sqlState() == SqlState.IO_ERROR
            || (failure.sqlState() == SqlState.UNDEFINED_FILE && loadId == null);
    if (failure.sqlState() == SqlState.DISK_FULL || (isIoError && history.getLastError() != null)) {
      history.excludeWorker(worker, nowMillis);
    }
    NodeAddress receiver = failure.unreachableWorker();
    if (receiver != null && history.getLastError() != null) {
      history.getBrokenLinks().addLink(worker, receiver, nowMillis);
    }
    if (loadId != null && failure.sqlState().isDataError()) {
      failedJoins.putAll(
          Maps.filterKeys(
              deployment.joinedTables().getVersions(loadId), failure.outputIds()::contains));
    }
    return handleOutputFailure(
        "a task on worker " + worker,
        failure.outputIds(),
        classifyTableError(failure.sqlState()),
        failure.message());
  }

  /**
   * A table's version is pinned, so a missing file is damage, which no restart of the job resolves.
   * That does not hold while the whole warehouse is missing.
   */
  private SqlState classifyTableError(SqlState sqlState) {
    return sqlState == SqlState.UNDEFINED_FILE && tables.isWarehouseMounted()
        ? SqlState.DATA_CORRUPTED
        : sqlState;
  }

  /** Detaches {@code outputIds} unless a restart may resolve the error. */
  private Restart handleOutputFailure(
      String operation, List<String> outputIds, SqlState sqlState, String message) {
    String errorClass = sqlState.getCode().substring(0, 2);
    boolean isOwnFailure =
        !TRANSIENT_ERROR_CLASSES.contains(errorClass) && sqlState != SqlState.DISK_FULL;
    if (isOwnFailure) {
      for (String outputId : outputIds) {
        if (!RETRYABLE_ERROR_CLASSES.contains(errorClass)
            || history.recordOutputFailure(outputId) >= MAX_OUTPUT_FAILURE_COUNT) {
          if (sqlState.isDataError()) {
            dataErrors.put(
                outputId,
                new QueryException(
                    sqlState,
                    DependencyChecks.redactDataError(log.getLocalSnapshot(), outputId, message)));
          } else {
            outputErrors.put(outputId, message);
          }
        }
      }
    }
    // The owners of all outputs see the job's error, and the error of one output can quote its
    // rows.
    boolean isPrivate =
        !outputIds.isEmpty()
            && !TRANSIENT_ERROR_CLASSES.contains(errorClass)
            && !errorClass.equals(RESOURCE_ERROR_CLASS);
    return new Restart(
        "%s failed: %s"
            .formatted(
                operation,
                isPrivate
                    ? "SQLSTATE %s in a view or sink of the source".formatted(sqlState.getCode())
                    : message),
        isOwnFailure ? outputIds : List.of());
  }
}
