package io.crossdock.bench.query;

import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Issues queries at scheduled times over a pool of connections, however slow the answers are. */
public final class OpenLoopDriver implements AutoCloseable {
  /** The time after the last arrival at which unfinished queries are cancelled. */
  private static final double DRAIN_SECONDS = 30;

  private static final double CANCELLATION_TIMEOUT_SECONDS = 5;

  /** A query and the time at which an analyst submits it. */
  public record Arrival(double seconds, Query query) {}

  private final BlockingQueue<SqlClient> idleClients = new LinkedBlockingQueue<>();
  private final Semaphore heavyPermits;
  private final AtomicInteger completedCount = new AtomicInteger();

  /** {@code maxHeavyCount} limits the concurrent heavy queries. The wait counts as latency. */
  public OpenLoopDriver(Supplier<SqlClient> clientFactory, int connectionCount, int maxHeavyCount)
      throws SQLException {
    this.heavyPermits = new Semaphore(maxHeavyCount, true);
    for (int index = 0; index < connectionCount; index++) {
      SqlClient client = clientFactory.get();
      client.getConnection();
      idleClients.add(client);
    }
  }

  /** Returns the times of Poisson arrivals before {@code endSeconds}. */
  public static List<Double> drawArrivalTimes(
      long seed, double arrivalsPerSecond, double endSeconds) {
    Random random = new Random(seed);
    List<Double> times = new ArrayList<>();
    double seconds = 0;
    while (true) {
      seconds += -Math.log(1 - random.nextDouble()) / arrivalsPerSecond;
      if (!(seconds < endSeconds)) {
        return times;
      }
      times.add(seconds);
    }
  }

  /** Returns one execution per arrival, in order. */
  public List<Execution> runArrivals(List<Arrival> arrivals, RunClock clock, double endSeconds)
      throws InterruptedException {
    double deadlineSeconds = endSeconds + DRAIN_SECONDS;
    List<Future<Execution>> futures = new ArrayList<>();
    for (Arrival arrival : arrivals) {
      clock.sleepUntil(arrival.seconds());
      futures.add(Tasks.startTask("analyst", () -> runArrival(arrival, clock, deadlineSeconds)));
    }
    List<Execution> executions = new ArrayList<>();
    for (Future<Execution> future : futures) {
      // A server that ignores the cancellation must not block the run or hide a query.
      while (!future.isDone()
          && clock.getSeconds() < deadlineSeconds + CANCELLATION_TIMEOUT_SECONDS) {
        clock.sleepUntil(clock.getSeconds() + 0.05);
      }
      Arrival arrival = arrivals.get(executions.size());
      executions.add(
          future.isDone()
              ? Tasks.awaitTask(future)
              : new Execution(
                  arrival.query(),
                  arrival.seconds(),
                  clock.getSeconds(),
                  null,
                  Execution.UNFINISHED_ERROR));
    }
    return executions;
  }

  private Execution runArrival(Arrival arrival, RunClock clock, double deadlineSeconds)
      throws InterruptedException {
    int permitCount = arrival.query().queryClass().equals("heavy") ? 1 : 0;
    if (permitCount > 0) {
      heavyPermits.acquire();
    }
    SqlClient client = idleClients.take();
    try {
      return Execution.runQuery(client, arrival.query(), clock, arrival.seconds(), deadlineSeconds);
    } finally {
      completedCount.incrementAndGet();
      idleClients.add(client);
      heavyPermits.release(permitCount);
    }
  }

  public int getCompletedCount() {
    return completedCount.get();
  }

  @Override
  public void close() {
    idleClients.forEach(SqlClient::close);
  }
}
