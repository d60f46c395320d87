package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class IoSchedulerTest {
  @Test
  void stalledClassesDoNotBlockCheckpoints() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (IoScheduler scheduler = new IoScheduler(2)) {
      List<CompletableFuture<Boolean>> stalled = new ArrayList<>();
      for (IoClass ioClass : List.of(IoClass.QUERY, IoClass.BATCH, IoClass.REPLICATION)) {
        IntStream.range(0, 10).forEach(_ -> stalled.add(scheduler.submit(ioClass, release::join)));
      }
      assertThat(scheduler.submit(IoClass.CHECKPOINT, () -> 7).join()).isEqualTo(7);
      release.complete(true);
      assertThat(stalled).allMatch(CompletableFuture::join);
    }
  }

  @Test
  void skipsCancelledOperationAndReportsFailure() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    AtomicBoolean hasRun = new AtomicBoolean();
    try (IoScheduler scheduler = new IoScheduler(1)) {
      scheduler.submit(IoClass.QUERY, release::join);
      scheduler.run(IoClass.QUERY, () -> hasRun.set(true)).cancel(false);
      CompletableFuture<Void> failed =
          scheduler.run(
              IoClass.QUERY,
              () -> {
                throw new IOException("disk failed");
              });
      release.complete(true);
      assertThatThrownBy(failed::join).hasCauseInstanceOf(IOException.class);
      assertThat(hasRun).isFalse();
    }
  }
}
