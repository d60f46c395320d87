package io.crossdock.bench.command;

import io.crossdock.bench.data.Shard;
import picocli.CommandLine.Option;

/** Divides the work of a command among machines. */
public final class ShardOptions {
  @Option(
      names = "--shard-count",
      paramLabel = "N",
      defaultValue = "1",
      description = "Machines that share the work (default: 1).")
  private int shardCount;

  @Option(
      names = "--shard-index",
      paramLabel = "N",
      defaultValue = "0",
      description = "This machine's index among them, from 0.")
  private int shardIndex;

  public Shard getShard() {
    return new Shard(shardIndex, shardCount);
  }
}
