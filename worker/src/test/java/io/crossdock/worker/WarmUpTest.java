package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.worker.context.WorkerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class WarmUpTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 7", "2, 40"})
  void runsEveryKindOfPlanAndLeavesNothingBehind(long tickSeconds, int consumerCount)
      throws IOException {
    try (FakeMaster master = new FakeMaster();
        WorkerServer server =
            WorkerServer.start(
                new WorkerConfig(
                    "worker",
                    new NodeAddress("127.0.0.1", 0),
                    List.of(master.transport.getLocalAddress()),
                    directory,
                    FakeMaster.SECRET,
                    1,
                    64 << 20,
                    1L << 30,
                    "worker",
                    null,
                    true),
                Duration.ZERO)) {
      // Unlike at a real start, the worker has registered, and deletes the segments of ended jobs.
      master.liveJobs.add(WarmUp.JOB_ID);
      // The clock is read at the start, before each round and after each of a round's 5 scans.
      Ticker ticker =
          new Ticker() {
            private long readCount;

            @Override
            public long read() {
              return Duration.ofSeconds(tickSeconds * readCount++).toNanos();
            }
          };
      assertThat(
              new WarmUp(server.getContext(), ticker)
                  .runTasks(directory.resolve("files"), Duration.ofSeconds(7 * tickSeconds)))
          .as("one write, and a producer and its consumers for each scan")
          .isEqualTo(1 + 5 * (1 + consumerCount));
      assertThat(directory.resolve("files")).doesNotExist();
      assertThat(server.getContext().segmentStore().listJobs()).isEmpty();
      assertThat(server.getContext().memoryPool().getUsedBytes(MemoryClass.INTERACTIVE)).isZero();
    }
  }
}
