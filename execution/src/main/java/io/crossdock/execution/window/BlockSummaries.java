package io.crossdock.execution.window;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.AggregateSignature;
import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The state of an aggregate for each block of a {@link SpilledPartition}. */
final class BlockSummaries {
  private final Accumulator blocks;
  private final Accumulator total;
  private final List<DataType> stateTypes;
  private BlockLayout layout = new BlockLayout();

  BlockSummaries(WindowCall call, AggregateSignature signature) {
    blocks = AggregateRegistry.createAccumulator(call.name(), call.arguments());
    total = AggregateRegistry.createAccumulator(call.name(), call.arguments());
    stateTypes = signature.stateTypes();
  }

  /** Adds the {@code rows} of a batch that starts at {@code firstRow} of the partition. */
  void addRows(
      BlockLayout partitionLayout,
      long firstRow,
      int batchRowCount,
      int[] rows,
      List<ColumnVector> arguments) {
    if (firstRow == 0) {
      blocks.clear();
      layout = partitionLayout;
    }
    blocks.ensureGroupCount(layout.getBlockCount());
    if (rows.length > 0) {
      blocks.addRows(
          Arrays.stream(rows).map(row -> layout.findBlock(firstRow + row)).toArray(),
          arguments,
          rows.length);
    }
  }

  /** Returns one state for the blocks outside the rows from {@code start} to before {@code end}. */
  List<FlatVector> mergeOutside(long start, long end) {
    return mergeBlocks(
        IntStream.concat(
                IntStream.range(0, layout.findBlock(start)),
                IntStream.range(layout.findBlock(end), layout.getBlockCount()))
            .toArray());
  }

  /** Returns one state for the blocks of {@code gap}. */
  List<FlatVector> mergeGap(Partitions.Gap gap) {
    return mergeBlocks(
        IntStream.range(layout.findBlock(gap.startPosition()), layout.findBlock(gap.endPosition()))
            .toArray());
  }

  long getRetainedBytes() {
    return blocks.getRetainedBytes();
  }

  private List<FlatVector> mergeBlocks(int[] selected) {
    List<FlatVector> states = stateTypes.stream().map(FlatVector::create).toList();
    total.clear();
    total.ensureGroupCount(1);
    if (selected.length > 0) {
      blocks.readStates(selected, selected.length, states);
      total.mergeStates(new int[selected.length], states, selected.length);
    }
    List<FlatVector> result = stateTypes.stream().map(FlatVector::create).toList();
    total.readStates(new int[1], 1, result);
    return result;
  }
}
