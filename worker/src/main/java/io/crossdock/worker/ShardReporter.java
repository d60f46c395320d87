package io.crossdock.worker;

import io.crossdock.connectors.cache.ShardStore;
import io.crossdock.protocol.placement.MeasureShards;
import io.crossdock.protocol.placement.ShardReport;
import io.crossdock.protocol.placement.UpdateMap;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.storage.IoClass;
import io.crossdock.worker.context.WorkerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Receives the placement maps, and tells the masters the state of the shard store. Thread-safe. */
final class ShardReporter {
  private final long storeId;
  private final ShardStore shardStore;
  private final Runnable bucketReporter;

  ShardReporter(long storeId, ShardStore shardStore, Runnable bucketReporter) {
    this.storeId = storeId;
    this.shardStore = shardStore;
    this.bucketReporter = bucketReporter;
  }

  void registerHandlers(WorkerContext context, PeerDirectory peers) {
    context
        .transport()
        .registerHandler(
            UpdateMap.class,
            (update, origin) -> {
              peers.applyMap(origin.getConnection(), update.map());
              reportShards(List.of(origin.getConnection()));
            });
    context
        .transport()
        .registerHandler(
            MeasureShards.class,
            (request, origin) ->
                context
                    .ioScheduler()
                    .run(IoClass.QUERY, () -> origin.reply(measureShards(request))));
  }

  void reportShards(List<Connection> masters) {
    ShardReport report =
        new ShardReport(storeId, shardStore.hasData(), shardStore.getFilledShards());
    // The map can make this worker a replica at once, so its buckets must be known by then.
    bucketReporter.run();
    masters.forEach(master -> master.send(Lane.CONTROL, report));
  }

  private MeasureShards.ShardSizes measureShards(MeasureShards request) {
    long[] byteCounts = shardStore.measureShards(request.shardCount());
    Map<Integer, Long> bytesByShard = new HashMap<>();
    for (int shard = 0; shard < byteCounts.length; shard++) {
      if (byteCounts[shard] > 0) {
        bytesByShard.put(shard, byteCounts[shard]);
      }
    }
    return new MeasureShards.ShardSizes(bytesByShard);
  }
}
