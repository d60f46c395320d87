package io.crossdock.scheduler.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.protocol.placement.ShardReport;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.membership.LiveWorker;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementManagerTest {
  private final InMemoryMetadataLog log = new InMemoryMetadataLog();
  private long nowNanos;
  private final List<PlacementMap> publishedMaps = new ArrayList<>();
  private PlacementManager manager = startManager();

  private PlacementManager startManager() {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    return new PlacementManager(log, ticker, publishedMaps::add);
  }

  private LiveWorker joinWorker(String name, boolean hasData) {
    Connection connection =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "hashCode" -> System.identityHashCode(proxy);
                      case "equals" -> proxy == arguments[0];
                      default -> null;
                    });
    LiveWorker worker = new LiveWorker(name, 1, new NodeAddress(name, 1), name, 1, 1, connection);
    manager.onWorkerJoined(worker);
    reportShards(worker, hasData, PlacementMap.EMPTY.findFillingShards(name));
    return worker;
  }

  private void reportShards(LiveWorker worker, boolean hasData, ShardSet filledShards) {
    manager.handleReport(worker, new ShardReport(1, hasData, filledShards));
    manager.updatePlacement();
  }

  @Test
  void newWorkerIsAReplicaOnlyAfterItsReport() {
    joinWorker("a", true);
    LiveWorker worker = joinWorker("b", false);
    ShardSet filling = manager.getMap().findFillingShards("b");
    assertThat(filling.streamShards()).hasSize(manager.getMap().getShardCount());
    assertThat(manager.getMap().listReplicas(0)).containsExactly("a");

    reportShards(worker, false, filling);
    assertThat(manager.getMap().listReplicas(0)).containsExactlyInAnyOrder("a", "b");
    assertThat(publishedMaps).extracting(PlacementMap::version).containsExactly(1L, 2L, 3L);
  }

  @Test
  void lostWorkerKeepsItsShardsUntilTheTimeout() {
    joinWorker("a", false);
    LiveWorker worker = joinWorker("b", false);
    reportShards(worker, true, manager.getMap().findFillingShards("b"));
    long version = manager.getMap().version();

    manager.onWorkerLost(worker);
    manager.updatePlacement();
    nowNanos += PlacementManager.ABSENCE_TIMEOUT.toNanos() - 1;
    manager.onWorkerLost(joinWorker("b", true));
    manager.updatePlacement();
    nowNanos += PlacementManager.ABSENCE_TIMEOUT.toNanos() - 1;
    manager.updatePlacement();
    assertThat(manager.getMap().version()).isEqualTo(version);

    nowNanos++;
    manager.updatePlacement();
    assertThat(manager.getMap().workerNames()).containsExactly("a");
  }

  @Test
  void mapSurvivesARestartOfAllNodes() {
    joinWorker("a", false);
    reportShards(joinWorker("b", false), true, manager.getMap().findFillingShards("b"));
    long version = manager.getMap().version();

    manager = startManager();
    nowNanos += 2 * PlacementManager.ABSENCE_TIMEOUT.toNanos();
    manager.updatePlacement();
    joinWorker("b", false);
    joinWorker("a", false);
    assertThat(manager.getMap().version()).isEqualTo(version);
  }
}
