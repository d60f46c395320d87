package io.crossdock.worker;

import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.DriverGroup;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.pipeline.OutputMerger;
import io.crossdock.execution.shuffle.SharedSegment;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The input, the output and the counters that the drivers of one attempt share. Thread-safe. */
final class SharedTaskState implements AutoCloseable {
  final WorkerContext worker;
  final DeployedStage stage;

  /** The deployment that was current when the attempt started. */
  final StartStage message;

  final TaskAssignment assignment;
  final TaskContext context;
  final ShuffleInputs inputs;
  final TaskMorsels morsels;
  final DriverGroup drivers;
  final OutputMerger merger;

  private final List<List<WriteResult>> writeResultsByDriver;
  private @Nullable SharedSegment output;

  SharedTaskState(
      WorkerContext worker,
      DeployedStage stage,
      TaskAssignment assignment,
      TaskContext context,
      int maxDriverCount,
      Runnable claimSender) {
    this.worker = worker;
    this.stage = stage;
    StageCommits commits = stage.getCommits();
    message = commits.getDeployment();
    this.assignment = assignment;
    this.context = context;
    morsels =
        new TaskMorsels(
            worker.connectors(), stage, message, assignment, maxDriverCount, claimSender);
    inputs =
        new ShuffleInputs(worker.segmentStore().getClient(), commits, assignment, morsels, context);
    drivers = morsels.createDriverGroup();
    merger = new OutputMerger(stage.root, drivers, context);
    writeResultsByDriver =
        Stream.<List<WriteResult>>generate(ArrayList::new).limit(morsels.getDriverCount()).toList();
  }

  /** Returns the output segment, which the first call creates. */
  synchronized SharedSegment openOutput() {
    if (output == null) {
      SegmentOptions options =
          SegmentOptions.forShuffle(
              context.getIoClass(), message.replication(), message.inlineLimitBytes());
      SegmentWriter writer =
          worker
              .segmentStore()
              .createWriter(
                  assignment.attempt().getOutputSegmentId(),
                  stage.root.getOutputTypes(),
                  message.stage().partitionCount(),
                  options);
      writer.setRangeHolders(message.rangeHolders().get(message.stage().id()));
      output = new SharedSegment(writer, drivers);
    }
    return output;
  }

  synchronized void addWriteResult(int driverIndex, WriteResult result) {
    writeResultsByDriver.get(driverIndex).add(result);
  }

  /** Returns the written files in the order of their input. */
  synchronized WriteResult getWriteResult() {
    return WriteResult.combineResults(writeResultsByDriver.stream().flatMap(List::stream).toList());
  }

  @Override
  public synchronized void close() {
    Resources.closeAll(inputs, merger, output);
  }
}
