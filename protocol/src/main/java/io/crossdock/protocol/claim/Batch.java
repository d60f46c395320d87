package io.crossdock.protocol.claim;

import io.crossdock.plan.scan.ShardSet;

/**
 * The unit in which workers claim a stage's input. The batches of a stage are disjoint and cover
 * it, and an id names the same input in every attempt.
 */
public sealed interface Batch {
  int id();

  /** The splits of these shards, from each scan of the stage that is not replicated. */
  record Shards(int id, ShardSet shards) implements Batch {}

  /** The partitions from {@code first} to before {@code end}, of each partitioned input stage. */
  record Partitions(int id, int first, int end) implements Batch {}
}
