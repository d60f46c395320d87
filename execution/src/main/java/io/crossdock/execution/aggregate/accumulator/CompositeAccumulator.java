package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import java.util.ArrayList;
import java.util.List;

/**
 * An aggregate that is computed from other accumulators. Its state is the concatenation of theirs.
 */
public abstract class CompositeAccumulator implements Accumulator {
  private final List<Accumulator> parts = new ArrayList<>();
  private final List<Integer> stateOffsets = new ArrayList<>(List.of(0));

  /** Registers and returns the next part. */
  protected final <T extends Accumulator> T addPart(T part, int stateColumnCount) {
    parts.add(part);
    stateOffsets.add(stateOffsets.getLast() + stateColumnCount);
    return part;
  }

  @Override
  public final void ensureGroupCount(int groupCount) {
    for (Accumulator part : parts) {
      part.ensureGroupCount(groupCount);
    }
  }

  @Override
  public final void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    for (int i = 0; i < parts.size(); i++) {
      parts
          .get(i)
          .mergeStates(
              groupIds, states.subList(stateOffsets.get(i), stateOffsets.get(i + 1)), rowCount);
    }
  }

  @Override
  public final void readStates(int[] groupIds, int count, List<FlatVector> states) {
    for (int i = 0; i < parts.size(); i++) {
      parts
          .get(i)
          .readStates(
              groupIds, count, states.subList(stateOffsets.get(i), stateOffsets.get(i + 1)));
    }
  }

  @Override
  public final void clear() {
    parts.forEach(Accumulator::clear);
  }

  @Override
  public final long getRetainedBytes() {
    long byteCount = 0;
    for (Accumulator part : parts) {
      byteCount += part.getRetainedBytes();
    }
    return byteCount;
  }
}
