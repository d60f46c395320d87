package io.crossdock.worker;

import com.google.common.base.Ticker;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.connectors.parquet.CopyOpener;
import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.CommitList;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.LocalFiles;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.worker.context.Connectors;
import io.crossdock.worker.context.WorkerContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs synthetic tasks before a worker registers, so that the first queries after a start, which is
 * often the replacement of a lost worker at peak load, do not run in the interpreter.
 */
final class WarmUp {
  static final String JOB_ID = "warm-up";
  private static final int ROW_COUNT = 40_000;
  private static final long CACHE_BYTES = 16 << 20;

  /** A shorter warm-up ends before the compiler has finished even the common plans. */
  private static final Duration MIN_VARIED_DURATION = Duration.ofSeconds(10);

  private final WorkerContext worker;
  private final Ticker ticker;
  private final WarmUpPlans plans = new WarmUpPlans();
  private int taskCount;

  /** The column cache is a private one, so the synthetic files leave nothing in the worker's. */
  WarmUp(WorkerContext shared, Ticker ticker) {
    this.ticker = ticker;
    Connectors connectors =
        new Connectors(
            shared.blobStore(),
            BlobCache.DISABLED,
            CopyOpener.DISABLED,
            shared.ioScheduler(),
            new MemoryPool(CACHE_BYTES),
            new SecretCipher(shared.config().nodeSecret()),
            shared.config().isColumnCacheEnabled());
    worker =
        new WorkerContext(
            shared.config(),
            shared.transport(),
            shared.cpuScheduler(),
            shared.memoryPool(),
            shared.ioScheduler(),
            shared.blobStore(),
            shared.segmentStore(),
            shared.channels(),
            connectors,
            shared.joinInputCache(),
            shared.bucketStore());
  }

  /** Runs rounds of tasks until {@code duration} has passed, and returns the number of tasks. */
  int runTasks(Path directory, Duration duration) throws IOException {
    long deadlineNanos = ticker.read() + duration.toNanos();
    try {
      while (deadlineNanos - ticker.read() > 0) {
        runRound(directory, deadlineNanos, duration.compareTo(MIN_VARIED_DURATION) >= 0);
      }
      return taskCount;
    } finally {
      worker.segmentStore().deleteSegments(JOB_ID, "");
      worker.cpuScheduler().releaseJob(JOB_ID);
      LocalFiles.deleteRecursively(directory);
    }
  }

  /**
   * Writes a new file, so that the first scan misses the column cache and the later ones hit it.
   */
  private void runRound(Path directory, long deadlineNanos, boolean isVaried) {
    Stage write = new Stage(0, plans.createWrite(directory.toString()), List.of(), 1, false);
    List<Split> files =
        runTask(write, List.of(new Split.Series(0, ROW_COUNT)), List.of())
            .writeResult()
            .files()
            .stream()
            .<Split>map(file ->
                new Split.File(
                    FileSplit.ofFile(file.path(), file.sizeBytes(), file.rowCount(), null)))
            .toList();
    List<PlanNode> scans = new ArrayList<>(plans.createScans());
    Collections.rotate(scans, taskCount);
    for (PlanNode scan : scans) {
      Stage producer = plans.createProducer(scan);
      List<SegmentRef> inputs =
          Stream.ofNullable(runTask(producer, files, List.of()).output()).toList();
      plans.createConsumers(producer).forEach(consumer -> runTask(consumer, List.of(), inputs));
      if (isVaried) {
        plans
            .createVariedConsumers(producer)
            .forEach(consumer -> runTask(consumer, List.of(), inputs));
      }
      worker.segmentStore().deleteSegments(JOB_ID, "");
      if (deadlineNanos - ticker.read() <= 0) {
        return;
      }
    }
  }

  /** Runs one task. Its messages pass through the codec, whose first use of each type is slow. */
  private TaskFinished runTask(Stage stage, List<Split> splits, List<SegmentRef> inputs) {
    StartStage deployment =
        new StartStage(
            JOB_ID,
            CpuShare.DEFAULT,
            0,
            false,
            WorkloadClass.INTERACTIVE,
            stage,
            new EvaluationContext(0, 0, "UTC", JOB_ID),
            Map.of(),
            Map.of(0, CommitList.of(inputs)),
            false,
            Replication.NONE,
            16 * 1024,
            Map.of(),
            Map.of());
    Map<Integer, List<Split>> scanSplits =
        Map.of(
            WarmUpPlans.SCAN_ID,
            splits,
            WarmUpPlans.DIMENSION_SCAN_ID,
            List.of(new Split.Series(0, WarmUpPlans.DIMENSION_ROW_COUNT)));
    TaskAssignment assignment =
        new TaskAssignment(
            new AttemptId(JOB_ID, 0, stage.id(), taskCount++, 0),
            scanSplits,
            0,
            Integer.MAX_VALUE,
            Map.of());
    DeployedStage deployed =
        new DeployedStage(
            copyRecord(deployment, StartStage.class),
            worker.memoryPool(),
            report -> {
              throw new IllegalStateException("a warm-up task has sent " + report);
            });
    try {
      TaskAttempt attempt =
          new TaskAttempt(worker, deployed, copyRecord(assignment, TaskAssignment.class));
      attempt.submit(1).getCompletion().join();
      return copyRecord(attempt.createReport(null), TaskFinished.class);
    } finally {
      deployed.release();
    }
  }

  private static <T> T copyRecord(Object value, Class<T> type) {
    return RecordCodec.decode(RecordCodec.encode(value), type);
  }
}
