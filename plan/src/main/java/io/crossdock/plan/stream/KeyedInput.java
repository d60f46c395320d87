package io.crossdock.plan.stream;

import java.util.List;

/**
 * The union of the rows of stages with equal output types, partitioned by the hash of the columns
 * {@code keyIndexes}. The keyed function refers to the columns of the first stage.
 */
public record KeyedInput(List<Integer> stageIds, List<Integer> keyIndexes) {}
