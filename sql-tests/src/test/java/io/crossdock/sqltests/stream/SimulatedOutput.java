package io.crossdock.sqltests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.state.KeyedOperator;
import io.crossdock.execution.state.KeyedOperators;
import io.crossdock.execution.state.MemoryViewSink;
import io.crossdock.execution.state.StateContext;
import io.crossdock.execution.state.StateSnapshot;
import io.crossdock.execution.stream.ChannelFormat;
import io.crossdock.execution.stream.Combiner;
import io.crossdock.execution.stream.IsolatingPipeline;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.VectorHasher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs all stages and key groups of a view or sink on one thread, with real state files, in the
 * roles of the workers and the coordinator. Each keyed task gets the batches of a step in a random
 * order.
 */
final class SimulatedOutput implements AutoCloseable {
  private record Delivery(int inputIndex, int keyGroup, RowBatch rows) {}

  private final SimulatedCatalog catalog;
  private final Function<String, List<List<Object>>> committedRowsByName;
  private final SegmentStore store;
  private final Random random;
  private final long budgetBytes;
  private final TestContext context = new TestContext();
  private final MemoryViewSink sink = new MemoryViewSink();
  private final Map<String, StateFileManifest> manifests = new HashMap<>();
  private final Map<Integer, List<KeyedOperator>> operatorsByStage = new HashMap<>();
  private final List<List<Object>> appendedRows = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final List<String> pendingErrors = new ArrayList<>();
  private final List<StateSnapshot> pendingSnapshots = new ArrayList<>();
  private List<List<Object>> pendingChanges = List.of();
  private OutputSpec spec;
  private boolean hasReaders;
  private long checkpointId;
  private StepTime time;
  private @Nullable String nodeSecret = "secret";

  /** The clock and the watermark of a checkpoint. */
  record StepTime(long nowMicros, long watermarkMicros) {}

  SimulatedOutput(
      OutputSpec spec,
      SimulatedCatalog catalog,
      Function<String, List<List<Object>>> committedRowsByName,
      SegmentStore store,
      Random random,
      long budgetBytes) {
    this.spec = spec;
    this.catalog = catalog;
    this.committedRowsByName = committedRowsByName;
    this.store = store;
    this.random = random;
    this.budgetBytes = budgetBytes;
  }

  /** Limits the rows of one key in memory, from the next restore on. */
  void limitKeyBytes(long byteCount) {
    context.setDirectTableBytes(byteCount);
  }

  StreamPlan getPlan() {
    return spec.plan();
  }

  List<List<Object>> readRows() {
    return getPlan().isAppendOnly() ? appendedRows : sink.readRows(Table.DATA);
  }

  List<String> readErrors() {
    return Stream.concat(
            errors.stream(),
            sink.readRows(Table.ERRORS).stream().map(row -> (String) row.getLast()))
        .toList();
  }

  long countStoredRows() {
    return manifests.values().stream()
        .mapToInt(file -> file.segment().storeIndex())
        .distinct()
        .mapToLong(this::countStoredRows)
        .sum();
  }

  long countStoredRows(int storeIndex) {
    return manifests.values().stream()
        .filter(file -> file.segment().storeIndex() == storeIndex)
        .mapToLong(file -> file.segment().rowCount() - file.trimmedRowCount())
        .sum();
  }

  /**
   * Discards everything since the last checkpoint. With {@code rewritesState}, does what an erasure
   * does.
   */
  void restoreCheckpoint(
      int keyGroupCount, boolean isRead, boolean rewritesState, StepTime restoreTime) {
    close();
    sink.discardChanges();
    pendingErrors.clear();
    pendingSnapshots.clear();
    checkpointId++;
    hasReaders = isRead;
    time = restoreTime;
    spec = spec.withKeyGroupCount(keyGroupCount);
    if (rewritesState) {
      manifests.replaceAll((_, file) -> file.withStaleRows());
    }
  }

  /** Applies from the next restore. */
  void addStateFile(StateFileManifest file) {
    manifests.put(file.segment().name(), file);
  }

  /** Applies from the next restore. Null stands for a cluster version before 5. */
  void setNodeSecret(@Nullable String newSecret) {
    nodeSecret = newSecret;
  }

  /**
   * Runs a step on the new events and view changes by relation, and returns the changes of the
   * result.
   */
  List<List<Object>> runStep(Function<String, List<List<Object>>> changesByName, StepTime endTime) {
    Map<Integer, List<RowBatch>> rowsByStage = new HashMap<>();
    for (StreamStage stage : getPlan().stages()) {
      PlanNode leaf = StreamPlan.findLeaf(stage.transform());
      List<RowBatch> headRows =
          switch (stage.head()) {
            case StageHead.SourceEvents _ -> {
              PlanNode.TableScan scan = (PlanNode.TableScan) leaf;
              yield TestRows.createBatches(
                  leaf.getOutputTypes(),
                  catalog.selectColumns(scan, changesByName.apply(SimulatedCatalog.getName(scan))),
                  random);
            }
            case StageHead.ViewChanges view ->
                TestRows.createBatches(
                    leaf.getOutputTypes(),
                    changesByName.apply(view.outputId()).stream()
                        .map(row ->
                            Stream.concat(
                                    view.columnIndexes().stream(),
                                    stage.hasWeightedHead()
                                        ? Stream.of(row.size() - 1)
                                        : Stream.empty())
                                .map(row::get)
                                .toList())
                        .toList(),
                    random);
            case StageHead.TableChanges(PlanNode.TableScan scan) -> {
              List<List<Object>> changes = changesByName.apply(SimulatedCatalog.getName(scan));
              yield TestRows.createBatches(
                  leaf.getOutputTypes(),
                  Streams.zip(
                          catalog.selectColumns(scan, changes).stream(),
                          changes.stream(),
                          (row, change) ->
                              Stream.concat(row.stream(), Stream.of(change.getLast())).toList())
                      .toList(),
                  random);
            }
            case StageHead.Keyed _ -> runKeyedStage(stage, rowsByStage, endTime);
          };
      rowsByStage.put(stage.id(), transformRows(stage, headRows));
    }
    time = endTime;
    pendingChanges =
        getPlan().listFinalStages().stream()
            .flatMap(stage -> rowsByStage.get(stage.id()).stream())
            .flatMap(batch -> TestRows.readRows(batch).stream())
            .toList();
    return pendingChanges;
  }

  void commitStep() throws IOException {
    sink.commitChanges(checkpointId++);
    if (getPlan().isAppendOnly()) {
      appendedRows.addAll(pendingChanges);
    }
    errors.addAll(pendingErrors);
    pendingErrors.clear();
    for (StateSnapshot snapshot : pendingSnapshots) {
      snapshot.updatedFiles().forEach(file -> manifests.put(file.segment().name(), file));
      for (StateFileManifest.Segment segment : snapshot.removedSegments()) {
        manifests.remove(segment.name());
        Files.delete(Path.of(segment.blobLocation()));
      }
    }
    pendingSnapshots.clear();
  }

  @Override
  public void close() {
    operatorsByStage.values().forEach(Resources::closeAll);
    operatorsByStage.clear();
  }

  private List<RowBatch> runKeyedStage(
      StreamStage stage, Map<Integer, List<RowBatch>> rowsByStage, StepTime endTime) {
    List<KeyedOperator> operators =
        operatorsByStage.computeIfAbsent(
            stage.id(),
            _ ->
                IntStream.range(0, spec.getKeyGroupCount(stage))
                    .mapToObj(keyGroup -> createOperator(stage, keyGroup))
                    .toList());
    List<RowBatch> output = new ArrayList<>();
    operators.forEach(operator -> drainOutput(operator, output));
    List<Delivery> deliveries = new ArrayList<>();
    for (int i = 0; i < stage.getInputs().size(); i++) {
      for (int stageId : stage.getInputs().get(i).stageIds()) {
        ChannelFormat format = KeyedOperators.createChannelFormat(spec, stage, i);
        for (RowBatch batch : combineRows(format, rowsByStage.get(stageId))) {
          List<? extends ColumnVector> keys =
              format.keyIndexes().stream().map(batch::getColumn).toList();
          for (int keyGroup : IntStream.range(0, operators.size()).toArray()) {
            deliveries.add(
                new Delivery(
                    i,
                    keyGroup,
                    selectRows(
                        batch,
                        row ->
                            VectorHasher.getPartition(
                                    VectorHasher.hashRow(keys, row), operators.size())
                                == keyGroup)));
          }
        }
      }
    }
    deliveries.removeIf(delivery -> delivery.rows().rowCount() == 0);
    Collections.shuffle(deliveries, random);
    for (Delivery delivery : deliveries) {
      KeyedOperator operator = operators.get(delivery.keyGroup());
      operator.addInput(delivery.inputIndex(), delivery.rows());
      drainOutput(operator, output);
      if (random.nextInt(4 + deliveries.size()) == 0) {
        operator.startSpill();
        drainOutput(operator, output);
      }
    }
    for (KeyedOperator operator : operators) {
      CompletableFuture<StateSnapshot> snapshot =
          operator.finishStep(endTime.nowMicros(), endTime.watermarkMicros());
      drainOutput(operator, output);
      pendingSnapshots.add(snapshot.join());
    }
    return output;
  }

  /** Starts the merges that follow a committed step. */
  void startMerges() {
    operatorsByStage.values().forEach(operators -> operators.forEach(KeyedOperator::startMerges));
  }

  private KeyedOperator createOperator(StreamStage stage, int keyGroup) {
    int count = spec.getKeyGroupCount(stage);
    List<StateFileManifest> files =
        manifests.values().stream()
            .filter(file ->
                file.segment().stageId() == stage.id()
                    && file.segment().getFirstKeyGroup(count) <= keyGroup
                    && keyGroup <= file.segment().getLastKeyGroup(count))
            .toList();
    StateContext stateContext =
        new StateContext(
            spec,
            stage,
            keyGroup,
            hasReaders || !spec.maintainsTable(stage),
            store,
            sink,
            new StepQueue(),
            () -> budgetBytes);
    return KeyedOperators.createOperator(
        stateContext, context, files, checkpointId, time.nowMicros(), time.nowMicros(), nodeSecret);
  }

  private List<RowBatch> combineRows(ChannelFormat format, List<RowBatch> batches) {
    List<RowBatch> retained = new ArrayList<>();
    for (RowBatch batch : batches) {
      BitSet expiredRows =
          format.canExpire()
              ? format.findExpiredRows(batch, time.nowMicros(), time.watermarkMicros())
              : new BitSet();
      pendingErrors.addAll(Collections.nCopies(expiredRows.cardinality(), "expired"));
      if (expiredRows.cardinality() < batch.rowCount()) {
        retained.add(selectRows(batch, row -> !expiredRows.get(row)));
      }
    }
    try (Combiner combiner = format.createCombiner(context, budgetBytes)) {
      if (combiner == null) {
        return retained;
      }
      List<RowBatch> output = new ArrayList<>();
      for (RowBatch batch : retained) {
        combiner.addInput(batch);
        drainOutput(combiner, combiner::needsInput, output);
      }
      combiner.flushOutput();
      drainOutput(combiner, combiner::needsInput, output);
      return output;
    }
  }

  private List<RowBatch> transformRows(StreamStage stage, List<RowBatch> batches) {
    PlanNode plan = bindCheckpointId(stage.transform());
    PlanNode leaf = StreamPlan.findLeaf(plan);
    if (!plan.findNodes(PlanNode.Join.class).isEmpty()) {
      List<List<ScalarValue>> rows =
          batches.stream()
              .flatMap(batch -> TestRows.readRows(batch).stream())
              .map(row -> SimulatedCatalog.toScalars(leaf.getOutputColumns(), row))
              .toList();
      return TestRows.createBatches(
          plan.getOutputTypes(),
          new PlanRunner(new TestContext(), 0)
              .runPlan(
                  catalog.insertRows(
                      replaceLeaf(plan, new PlanNode.Values(leaf.getOutputColumns(), rows)),
                      committedRowsByName)),
          random);
    }
    List<RowBatch> output = new ArrayList<>();
    IsolatingPipeline.Listener listener =
        new IsolatingPipeline.Listener() {
          @Override
          public void onRows(RowBatch rows) {
            output.add(rows.copy());
          }

          @Override
          public void onError(int inputRow, String reason) {
            pendingErrors.add(reason);
          }
        };
    try (IsolatingPipeline pipeline =
        new IsolatingPipeline(
            () -> StreamOperators.createOperators(plan, context),
            leaf.getOutputTypes(),
            plan.getOutputTypes(),
            StreamOperators.canMultiplyRows(plan))) {
      batches.forEach(batch -> pipeline.processBatch(batch, 0, listener));
    }
    return output;
  }

  private PlanNode bindCheckpointId(PlanNode node) {
    return StreamStage.bindCheckpointId(node.mapInputs(this::bindCheckpointId), checkpointId);
  }

  private static PlanNode replaceLeaf(PlanNode node, PlanNode leaf) {
    return node.getInputs().isEmpty()
        ? leaf
        : node.mapInputs(
            input -> input.equals(node.getInputs().getFirst()) ? replaceLeaf(input, leaf) : input);
  }

  private void drainOutput(KeyedOperator operator, List<RowBatch> output) {
    drainOutput(operator, operator::needsInput, output);
  }

  private void drainOutput(SourceOperator operator, BooleanSupplier isIdle, List<RowBatch> output) {
    while (!isIdle.getAsBoolean()) {
      RowBatch batch = operator.pollOutput();
      if (batch != null) {
        assertThat(batch.rowCount()).isBetween(1, RowBatch.MAX_ROW_COUNT);
        output.add(batch.copy());
      }
      context.completeWrites();
      Optional.ofNullable(operator.getBlockingFuture()).ifPresent(CompletableFuture::join);
    }
  }

  private static RowBatch selectRows(RowBatch batch, IntPredicate isSelected) {
    int[] rows = IntStream.range(0, batch.rowCount()).filter(isSelected).toArray();
    return new RowSelector(batch.columns().stream().map(ColumnVector::getType).toList())
        .selectRows(batch, rows, rows.length);
  }
}
