package io.crossdock.bench.query;

import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Keeps a fixed number of queries running: each connection starts its next query at once. */
public final class ClosedLoopDriver {
  private ClosedLoopDriver() {}

  /** Cycles through {@code queries} until {@code isFinished}, and lets the last ones complete. */
  public static List<Execution> runQueries(
      Supplier<SqlClient> clientFactory,
      int connectionCount,
      List<Query> queries,
      RunClock clock,
      BooleanSupplier isFinished)
      throws InterruptedException {
    AtomicInteger nextIndex = new AtomicInteger();
    List<Future<List<Execution>>> connections = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      connections.add(
          Tasks.startTask(
              "analyst",
              () -> {
                List<Execution> executions = new ArrayList<>();
                try (SqlClient client = clientFactory.get()) {
                  while (!isFinished.getAsBoolean()) {
                    Query query = queries.get(nextIndex.getAndIncrement() % queries.size());
                    executions.add(
                        Execution.runQuery(
                            client, query, clock, clock.getSeconds(), Double.POSITIVE_INFINITY));
                  }
                }
                return executions;
              }));
    }
    List<Execution> executions = new ArrayList<>();
    for (Future<List<Execution>> connection : connections) {
      executions.addAll(Tasks.awaitTask(connection));
    }
    return executions;
  }
}
