package io.crossdock.scheduler.placement;

import io.crossdock.metastore.system.SystemTable;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.protocol.placement.MeasureShards;
import io.crossdock.protocol.placement.MeasureShards.ShardSizes;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of {@code system.shards}: one for each replica of each shard. */
public final class ShardTable {
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(2);

  enum Role {
    FIRST,
    SECOND,
    FILLING
  }

  /** {@code storedBytes} is null if the worker is lost or does not answer. */
  record ReplicaRow(
      int shard, Role role, String workerName, @Nullable Long storedBytes, long mapVersion) {}

  private ShardTable() {}

  public static SystemTable<?> createTable(Supplier<PlacementMap> maps, Membership membership) {
    return new SystemTable<>(
        "shards", ReplicaRow.class, false, () -> listRows(maps.get(), membership.getLiveWorkers()));
  }

  private static List<ReplicaRow> listRows(PlacementMap map, List<LiveWorker> workers) {
    Map<String, CompletableFuture<@Nullable ShardSizes>> sizesByWorker = new HashMap<>();
    for (LiveWorker worker : workers) {
      sizesByWorker.put(
          worker.name(),
          worker
              .connection()
              .request(
                  Lane.CONTROL,
                  new MeasureShards(map.getShardCount()),
                  ShardSizes.class,
                  WORKER_TIMEOUT)
              .<@Nullable ShardSizes>handle(
                  (response, failure) -> failure == null ? response.message() : null));
    }
    List<ReplicaRow> rows = new ArrayList<>();
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      for (Role role : Role.values()) {
        int index =
            switch (role) {
              case FIRST -> map.firstReplicas()[shard];
              case SECOND -> map.secondReplicas()[shard];
              case FILLING -> map.fillingReplicas()[shard];
            };
        if (index != PlacementMap.NONE) {
          String name = map.workerNames().get(index);
          CompletableFuture<@Nullable ShardSizes> reply = sizesByWorker.get(name);
          ShardSizes sizes = reply == null ? null : reply.join();
          Long storedBytes = sizes == null ? null : sizes.bytesByShard().getOrDefault(shard, 0L);
          rows.add(new ReplicaRow(shard, role, name, storedBytes, map.version()));
        }
      }
    }
    return rows;
  }
}
