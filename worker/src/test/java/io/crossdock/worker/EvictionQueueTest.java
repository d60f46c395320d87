package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.EvictFiles;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EvictionQueueTest {
  @Test
  void mergesTheMessagesThatArriveDuringAnEviction() throws InterruptedException {
    BlockingQueue<EvictFiles> applied = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> firstEvictionEnd = new CompletableFuture<>();
    EvictionQueue queue =
        new EvictionQueue(message -> {
          applied.add(message);
          firstEvictionEnd.join();
        });
    queue.addMessage(new EvictFiles(List.of("a"), false));
    assertThat(applied.take()).isEqualTo(new EvictFiles(List.of("a"), false));
    queue.addMessage(new EvictFiles(List.of("b"), true));
    queue.addMessage(new EvictFiles(List.of("c"), false));
    firstEvictionEnd.complete(true);
    EvictFiles merged = applied.take();
    assertThat(merged.locations()).containsExactlyInAnyOrder("b", "c");
    assertThat(merged.isIncomplete()).isTrue();
    queue.addMessage(new EvictFiles(List.of("d"), false));
    assertThat(applied.take()).isEqualTo(new EvictFiles(List.of("d"), false));
  }
}
