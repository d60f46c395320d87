package io.crossdock.plan.stream;

import io.crossdock.vector.DataType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The union of the rows of stages with equal output types, partitioned by the hash of the columns
 * {@code keyIndexes}. The keyed function refers to the columns of the first stage.
 */
public record KeyedInput(
    List<Integer> stageIds, List<Integer> keyIndexes, @Nullable TimeBound bound) {
  public KeyedInput(List<Integer> stageIds, List<Integer> keyIndexes) {
    this(stageIds, keyIndexes, null);
  }

  public KeyedInput withBound(@Nullable TimeBound newBound) {
    return new KeyedInput(stageIds, keyIndexes, newBound);
  }

  /** Returns the columns whose hash never fails. Valid JSON can have a number without a value. */
  public static List<Integer> listHashableIndexes(List<DataType> types) {
    return IntStream.range(0, types.size())
        .filter(i -> !types.get(i).containsType(DataType::isJson))
        .boxed()
        .toList();
  }
}
