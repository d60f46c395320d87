package io.crossdock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class CarrierThreadsTest {
  /** Exits with 0 if an unmounted virtual thread can end the wait of a class initializer. */
  static final class BlockedInitializer {
    private static final int WAITER_COUNT = 16;
    private static final CountDownLatch STARTED = new CountDownLatch(WAITER_COUNT);
    private static final CountDownLatch RELEASED = new CountDownLatch(1);

    private static final class Target {
      static {
        Uninterruptibles.awaitUninterruptibly(RELEASED);
      }

      static void initializeClass() {}
    }

    public static void main(String[] arguments) throws InterruptedException {
      CarrierThreads.raiseCarrierLimit();
      Thread releaser =
          Thread.startVirtualThread(() -> {
            Uninterruptibles.awaitUninterruptibly(STARTED);
            RELEASED.countDown();
          });
      for (int index = 0; index < WAITER_COUNT; index++) {
        Thread.startVirtualThread(() -> {
          STARTED.countDown();
          Target.initializeClass();
        });
      }
      System.exit(releaser.join(Duration.ofSeconds(30)) ? 0 : 1);
    }
  }

  @Test
  void blockedClassInitializerLeavesCarriersOnTwoCores() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                BlockedInitializer.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.waitFor()).isZero();
  }
}
