package io.crossdock.worker;

import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stage on this worker: its latest deployment and the join builds that its tasks share. The
 * builds are freed when the stage has been stopped and its last running attempt has ended.
 */
final class DeployedStage {
  /** The plan of the first deployment. Shared builds are keyed by the identity of its nodes. */
  final PlanNode root;

  final SharedJoinBuilds joinBuilds;

  /** Has the settings that all deployments share. */
  final StartStage message;

  private final Consumer<WorkerMessage> reportSender;

  /** The splits of the divided scan that are in this worker's shards. */
  volatile @Nullable ScanInput attachedSplits;

  /** Replaced when the coordinator deploys the stage again. */
  private volatile StageCommits commits;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  DeployedStage(StartStage message, MemoryPool memoryPool, Consumer<WorkerMessage> reportSender) {
    this.message = message;
    this.reportSender = reportSender;
    commits = new StageCommits(message, reportSender::accept);
    root = message.stage().root();
    MemoryClass memoryClass = MemoryClass.of(message.workloadClass());
    joinBuilds = new SharedJoinBuilds(() -> memoryPool.createReservation(memoryClass));
  }

  void replaceDeployment(StartStage deployment) {
    commits = new StageCommits(deployment, reportSender::accept);
  }

  void sendClaim(AttemptId attempt, long cpuNanos) {
    reportSender.accept(new WorkerMessage.ClaimShards(attempt, cpuNanos));
  }

  StageCommits getCommits() {
    return commits;
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      joinBuilds.close();
    }
  }
}
