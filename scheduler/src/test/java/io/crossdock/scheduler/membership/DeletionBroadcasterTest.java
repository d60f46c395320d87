package io.crossdock.scheduler.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.crossdock.protocol.EvictFiles;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeletionBroadcasterTest {
  private final List<EvictFiles> messages = new ArrayList<>();
  private Duration time = Duration.ZERO;
  private final DeletionBroadcaster broadcaster =
      new DeletionBroadcaster(
          new Ticker() {
            @Override
            public long read() {
              return time.toNanos();
            }
          },
          (_, message) -> messages.add(message));

  @Test
  void repeatsTheDeletionsThatAWorkerProcessMayHaveMissed() {
    LiveWorker worker = registerWorker(1);
    broadcaster.publishDeletion(List.of("/received"));
    time = time.plusHours(1);
    broadcaster.publishDeletion(List.of("/in-flight"));
    time = time.plusSeconds(30);
    broadcaster.onWorkerLost(worker);
    broadcaster.publishDeletion(List.of("/unsent"));
    for (int registration = 0; registration < 2; registration++) {
      time = time.plusHours(1);
      broadcaster.onWorkerLost(registerWorker(1));
      assertThat(messages).containsExactly(new EvictFiles(List.of("/in-flight", "/unsent"), false));
    }
    worker = registerWorker(1);
    time = time.plusHours(1);
    broadcaster.onWorkerLost(worker);
    registerWorker(1);
    assertThat(messages).isEmpty();
  }

  @Test
  void reportsAnOverflowOnlyToTheSameProcess() {
    broadcaster.onWorkerLost(registerWorker(1));
    broadcaster.publishDeletion(
        Collections.nCopies(DeletionBroadcaster.MAX_LOCATION_COUNT + 1, "/file"));
    broadcaster.onWorkerLost(registerWorker(1));
    assertThat(messages).anyMatch(EvictFiles::isIncomplete);
    registerWorker(2);
    assertThat(messages).isEmpty();
  }

  /** Leaves only the messages of this registration in {@code messages}. */
  private LiveWorker registerWorker(long incarnation) {
    Connection connection =
        Reflection.newProxy(Connection.class, (proxy, _, _) -> System.identityHashCode(proxy));
    LiveWorker worker =
        new LiveWorker(
            "worker", incarnation, NodeAddress.parse("127.0.0.1:1"), "host", 1, 1, connection);
    messages.clear();
    broadcaster.onWorkerJoined(worker);
    return worker;
  }
}
