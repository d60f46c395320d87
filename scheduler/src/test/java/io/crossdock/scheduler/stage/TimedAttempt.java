package io.crossdock.scheduler.stage;

import io.crossdock.exchange.RelayRoute;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An attempt on a {@link TimedWorker}. Its input becomes work as it arrives. */
final class TimedAttempt {
  private static final double FIXED_SECONDS = 0.002;
  private static final double SECONDS_PER_SHUFFLED_BYTE = 60e-9;
  private static final double STORED_BYTES_PER_ROW = 3;
  private static final double READ_AHEAD_ROW_COUNT = 250_000;
  private static final double GROUP_BYTES = 300;
  static final double EPSILON_SECONDS = 1e-9;

  /** A stage on one worker, with the commits of its only input in the order of their arrival. */
  static final class Deployment {
    final StartStage message;
    final List<Integer> arrivals = new ArrayList<>();
    final Map<Integer, TaskCommit> commits = new HashMap<>();
    int producerCount;
    @Nullable ScanInput splits;

    Deployment(StartStage message) {
      this.message = message;
      message.inputs().values().forEach(list -> addCommits(list.taskCount(), list.commits()));
    }

    void addCommits(int taskCount, List<TaskCommit> added) {
      producerCount = taskCount;
      for (TaskCommit commit : added) {
        if (commits.put(commit.taskIndex(), commit) == null) {
          arrivals.add(commit.taskIndex());
        }
      }
    }
  }

  private final TimedWorker worker;
  private final TimedCluster cluster;
  private final Deployment stage;
  private final TaskAssignment assignment;
  private final TimedQuery query;
  private final double startTime;
  private final Set<TimedWorker> sources = new HashSet<>();
  private double remainingSeconds = FIXED_SECONDS;
  private double cpuSeconds;
  private double scannedRowCount;
  private double coveredRowCount;
  private int readCount;
  private boolean hasLastGrant = true;

  /** The attempt claims when it has this much work left. Negative while it cannot claim. */
  private double claimThresholdSeconds = -1;

  private @Nullable TaskCommit lostCommit;

  TimedAttempt(TimedWorker worker, Deployment stage, TaskAssignment assignment) {
    this.worker = worker;
    this.stage = stage;
    this.assignment = assignment;
    cluster = worker.cluster;
    query = cluster.queries.get(getId().jobId());
    startTime = cluster.events.getSeconds();
    assignment.splits().values().forEach(this::addSplits);
    if (assignment.firstGrant() != null) {
      addGrant(assignment.firstGrant());
    }
  }

  void addGrant(ShardGrant grant) {
    double previousSeconds = remainingSeconds;
    addSplits(grant.splits());
    if (grant.shards().length > 0) {
      addSplits(
          stage.splits.listSplits(ShardSet.of(grant.shardCount(), Arrays.stream(grant.shards()))));
    }
    hasLastGrant = grant.isLast();
    // A worker has taken the morsels that it reads ahead.
    double readAheadSeconds =
        getDriverCount() * READ_AHEAD_ROW_COUNT * query.model.nanosPerRow() / 1e9;
    claimThresholdSeconds =
        hasLastGrant ? -1 : (remainingSeconds - previousSeconds) / 4 + readAheadSeconds;
  }

  AttemptId getId() {
    return assignment.attempt();
  }

  WorkloadClass getWorkloadClass() {
    return stage.message.workloadClass();
  }

  int getDriverCount() {
    return assignment.driverCount();
  }

  /** Returns the work until the attempt claims, runs out of input or finishes. */
  double getSecondsToNextEvent() {
    return Math.max(0, remainingSeconds - Math.max(0, claimThresholdSeconds));
  }

  private void addSplits(List<Split> splits) {
    for (Split split : splits) {
      double rowCount = (double) split.estimateRowCount();
      scannedRowCount += rowCount;
      coveredRowCount += rowCount;
      remainingSeconds += rowCount * query.model.nanosPerRow() / 1e9;
      if (cluster.isFirstReplica(split, worker)) {
        continue;
      }
      query.movedRowCount += split.estimateRowCount();
      if (!cluster.isStoredOn(split, worker)) {
        remainingSeconds += rowCount * STORED_BYTES_PER_ROW * TimedWorker.SECONDS_PER_BYTE;
      }
    }
  }

  /** Reads the new commits. Returns whether the attempt can use a core, if only to finish. */
  @SuppressWarnings("ReferenceEquality") // A repeated commit asks the reader to try again.
  boolean takeInput() {
    for (; readCount < stage.arrivals.size(); readCount++) {
      TaskCommit commit = stage.commits.get(stage.arrivals.get(readCount));
      if (commit == lostCommit) {
        break;
      } else if (commit.output() != null && !readSegment(commit.output())) {
        lostCommit = commit;
        worker.sendReport(new WorkerMessage.InputLost(getId(), commit.output(), "lost"));
        break;
      }
    }
    return remainingSeconds > EPSILON_SECONDS || claimThresholdSeconds >= 0 || hasAllInput();
  }

  private boolean hasAllInput() {
    return hasLastGrant && readCount == stage.producerCount;
  }

  private boolean readSegment(SegmentRef segment) {
    double fraction =
        stage.message.stage().getExchangeReads().getFirst().isReplicated()
            ? 1
            : (double) (assignment.endPartition() - assignment.firstPartition())
                / TimedCluster.SHUFFLE_PARTITION_COUNT;
    double byteCount = fraction * cluster.outputBytes.get(segment.id());
    if (!segment.isInline()) {
      TimedWorker source =
          segment.holders().stream()
              .map(cluster::getWorker)
              .filter(holder -> holder.hasSegment(segment.id()))
              .findFirst()
              .orElse(null);
      if (source == null) {
        return false;
      }
      // With relays, a task asks its row, and its worker asks as many holders for that row.
      RelayRoute route = assignment.relayRoutes().get(getId().stageId() - 1);
      boolean isRequest =
          sources.add(source) && (route == null || sources.size() <= 2 * route.relays().size());
      double seconds =
          (route == null ? 1 : 2) * byteCount * TimedWorker.SECONDS_PER_BYTE
              + (isRequest ? TimedWorker.SECONDS_PER_REQUEST : 0);
      query.requestCount += isRequest ? 1 : 0;
      source.addRequestTime(seconds);
      remainingSeconds += seconds;
    }
    coveredRowCount += fraction * cluster.coveredRowCounts.get(segment.id());
    remainingSeconds += byteCount * SECONDS_PER_SHUFFLED_BYTE;
    return true;
  }

  /** Returns whether the attempt has finished, and has sent its report. */
  boolean advanceWork(double seconds) {
    remainingSeconds = Math.max(0, remainingSeconds - seconds);
    cpuSeconds += seconds;
    if (claimThresholdSeconds >= 0 && getSecondsToNextEvent() <= EPSILON_SECONDS) {
      claimThresholdSeconds = -1;
      worker.sendReport(new WorkerMessage.ClaimShards(getId(), worker.toTaskNanos(cpuSeconds)));
    }
    if (remainingSeconds > EPSILON_SECONDS || !hasAllInput()) {
      return false;
    }
    int partitionCount = stage.message.stage().partitionCount();
    double byteCount =
        partitionCount == 1 ? GROUP_BYTES : scannedRowCount * query.model.shuffleBytesPerRow();
    SegmentId id = getId().getOutputSegmentId();
    cluster.outputBytes.put(id, byteCount);
    cluster.coveredRowCounts.put(id, coveredRowCount);
    long[] sizes = new long[partitionCount];
    Arrays.fill(sizes, (long) Math.ceil(byteCount / partitionCount));
    double now = cluster.events.getSeconds();
    query.scannedRowCount += (long) scannedRowCount;
    query
        .endTimesByStage
        .computeIfAbsent(getId().stageId(), _ -> new HashMap<>())
        .put(worker.identity.name(), now - query.submitTime);
    worker.sendReport(
        new WorkerMessage.TaskFinished(
            getId(),
            byteCount <= stage.message.inlineLimitBytes()
                ? new SegmentRef(id, List.of(), null, new byte[0])
                : SegmentRef.of(id, worker.storeOutput(getId(), byteCount)),
            PartitionSizes.summarizeSizes(sizes, sizes),
            WriteResult.combineResults(List.of()),
            new TaskMetrics(
                (long) scannedRowCount,
                1,
                (long) byteCount,
                0,
                worker.toTaskNanos(cpuSeconds),
                0,
                (long) (1e9 * (now - startTime)))));
    return true;
  }
}
