package io.crossdock.scheduler.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.crossdock.protocol.DeletionProgress;
import io.crossdock.protocol.EvictFiles;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeletionBroadcasterTest {
  private final List<Object> messages = new ArrayList<>();
  private Duration time = Duration.ZERO;
  private final DeletionBroadcaster broadcaster =
      new DeletionBroadcaster(
          new Ticker() {
            @Override
            public long read() {
              return time.toNanos();
            }
          });

  @Test
  void repeatsTheDeletionsThatAWorkerProcessMayHaveMissed() {
    LiveWorker worker = registerWorker(1);
    broadcaster.onFilesDeleted(List.of("/received"));
    time = time.plusHours(1);
    broadcaster.onFilesDeleted(List.of("/in-flight"));
    time = time.plusSeconds(30);
    broadcaster.onWorkerLost(worker);
    broadcaster.onFilesDeleted(List.of("/unsent"));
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
    broadcaster.onFilesDeleted(
        Collections.nCopies(DeletionBroadcaster.MAX_LOCATION_COUNT + 1, "/file"));
    broadcaster.onWorkerLost(registerWorker(1));
    assertThat(messages)
        .anyMatch(message -> message instanceof EvictFiles files && files.isIncomplete());
    registerWorker(2);
    assertThat(messages).isEmpty();
  }

  @Test
  void repeatsOnlyTheProgressOfItsOwnDeletions() {
    broadcaster.onWorkerLost(registerWorker(1));
    broadcaster.onProgress(1, 2);
    // Another leader has advanced the index to 5.
    broadcaster.onFilesDeleted(List.of("/file"));
    broadcaster.onProgress(5, 7);
    broadcaster.onProgress(7, 9);

    registerWorker(1);
    broadcaster.onProgress(9, 9);
    broadcaster.onProgress(9, 9);
    assertThat(messages)
        .containsExactly(
            new EvictFiles(List.of("/file"), false),
            new DeletionProgress(5, 9),
            new DeletionProgress(9, 9));
  }

  @Test
  void sendsAnUnknownWorkerTheDeletionsOfTheNextAdvance() {
    broadcaster.onFilesDeleted(List.of("/logged"));
    time = time.plusSeconds(1);
    broadcaster.onProgress(1, 2);
    broadcaster.onFilesDeleted(List.of("/unlogged"));
    time = time.plusHours(1);

    registerWorker(1);
    assertThat(messages).containsExactly(new EvictFiles(List.of("/unlogged"), false));
  }

  @Test
  void sendsAllDeletionsToAWorkerThatRegistersSoonAfterTheStart() {
    broadcaster.onFilesDeleted(List.of("/logged"));
    time = time.plusSeconds(1);
    broadcaster.onProgress(1, 2);

    registerWorker(1);
    assertThat(messages)
        .containsExactly(new EvictFiles(List.of("/logged"), false), new DeletionProgress(1, 2));
  }

  /** Leaves only the messages of this registration in {@code messages}. */
  private LiveWorker registerWorker(long incarnation) {
    Connection connection =
        Reflection.newProxy(
            Connection.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "send" -> messages.add(arguments[1]);

                  default -> System.identityHashCode(proxy);
                });
    LiveWorker worker =
        new LiveWorker(
            "worker", incarnation, NodeAddress.parse("127.0.0.1:1"), "host", 1, 1, connection);
    messages.clear();
    broadcaster.onWorkerJoined(worker);
    return worker;
  }
}
