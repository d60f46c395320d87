package io.crossdock.scheduler.membership;

import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NettyTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a worker's certificate with a request to its advertised address. Only the initiator of a
 * connection verifies its peer, and the worker initiates the one on which it registers.
 */
public final class WorkerVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerVerifier.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The worker registers again as soon as its connection closes. */
  private static final long CLOSE_DELAY_SECONDS = 2;

  private WorkerVerifier() {}

  /** Runs {@code registration} after the verification, or closes {@code origin}. Does not block. */
  public static void verifyWorker(
      NettyTransport transport, WorkerInfo worker, Connection origin, Runnable registration) {
    Connection connection = transport.openConnection(worker.address());
    connection
        .request(
            Lane.CONTROL, new MasterMessage.ListTasks(), MasterMessage.RunningTasks.class, TIMEOUT)
        .whenComplete((_, failure) -> {
          connection.close();
          if (failure != null) {
            LOGGER.warn(
                "Worker {} is refused: cannot verify its certificate at {}: {}",
                worker.name(),
                worker.address(),
                Failures.unwrap(failure).getMessage());
            CompletableFuture.delayedExecutor(CLOSE_DELAY_SECONDS, TimeUnit.SECONDS)
                .execute(origin::close);
          } else if (!origin.isClosed()) {
            registration.run();
          }
        });
  }
}
