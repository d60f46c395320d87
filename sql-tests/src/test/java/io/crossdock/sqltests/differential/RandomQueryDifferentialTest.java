package io.crossdock.sqltests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.sqltests.SqlCluster;
import io.crossdock.testing.PostgresServer;
import io.crossdock.testing.differential.DatabasePair;
import io.crossdock.testing.differential.Outcome;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares seeded random queries and scripts with PostgreSQL. The system properties {@code
 * differential.seed}, {@code .queries}, {@code .joins}, {@code .scripts} and {@code .threads} scale
 * it up. On a cluster of processes, {@code differential.kills=true} also kills and restarts workers
 * meanwhile.
 */
class RandomQueryDifferentialTest {
  private static final long FIRST_SEED = Long.getLong("differential.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("differential.queries", 900);
  private static final int JOIN_QUERY_COUNT = Integer.getInteger("differential.joins", 150);
  private static final int SCRIPT_COUNT = Integer.getInteger("differential.scripts", 200);
  private static final int THREAD_COUNT = Integer.getInteger("differential.threads", 2);
  private static final List<Integer> SIZE_FACTORS = List.of(1, 3_000, 1_000_000);
  private static final List<Integer> REWRITE_SIZE_FACTORS = List.of(600, 3_000, 20_000);

  /** What EXPLAIN shows of each cost-based rewrite. A shared stage has two reads. */
  private static final List<Pattern> REWRITE_PATTERNS =
      Stream.of(
              "Aggregate intermediate",
              "(?s)Window.*Read stage.*(Window|TopN \\d )",
              "key ranges of k\\)",
              "key ranges of k, k",
              "next_time",
              "term_index",
              "array_position",
              "(?s)Read stage (\\d+)\\b.*Read stage \\1\\b")
          .map(Pattern::compile)
          .toList();

  private static final List<Integer> MEMORY_LIMITS_KB = List.of(0, 1, 0, 16);
  private static final int MAX_RESULT_ROWS = 50_000;

  /** PostgreSQL lacks some valid FULL JOIN conditions, and times out on a few queries. */
  private static final List<String> POSTGRES_LIMIT_STATES = List.of("0A000", "57014");

  /**
   * In a frame without the current row, EXCLUDE TIES equals EXCLUDE GROUP. With the first,
   * PostgreSQL 15 can return NULL for last_value of a frame that is not empty.
   */
  private static final Pattern TIES_OUTSIDE_FRAME =
      Pattern.compile(
          "(ROWS BETWEEN (?:\\w+ PRECEDING AND [1-9]\\d* PRECEDING|[1-9]\\d* FOLLOWING AND \\w+ FOLLOWING)) EXCLUDE TIES");

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster(/* workerCount= */ 3);

  private final AtomicLong nextSeed = new AtomicLong(FIRST_SEED);
  private final AtomicLong nextScriptSeed = new AtomicLong(FIRST_SEED);
  private final ScriptComparison scripts = new ScriptComparison();
  private final AtomicInteger comparedCount = new AtomicInteger();
  private final AtomicInteger rejectedCount = new AtomicInteger();
  private final Multiset<Pattern> rewriteCounts = ConcurrentHashMultiset.create();
  private final Queue<String> differences = new ConcurrentLinkedQueue<>();

  @Test
  void agreesWithPostgres() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      try (DatabasePair pair =
          new DatabasePair(postgres.openConnection(), CLUSTER.openConnection())) {
        RandomTables.createTables(pair, FIRST_SEED);
      }
      List<Future<?>> clients = new ArrayList<>();
      for (int i = 0; i < THREAD_COUNT; i++) {
        DatabasePair pair = new DatabasePair(postgres.openConnection(), CLUSTER.openConnection());
        clients.add(executor.submit(() -> runClient(pair)));
      }
      while (Boolean.getBoolean("differential.kills")
          && !clients.stream().allMatch(Future::isDone)) {
        CLUSTER.getProcessCluster().destroyNode("worker-1");
        CLUSTER.getProcessCluster().startNodes("worker-1");
        Thread.sleep(Duration.ofSeconds(5));
      }
      for (Future<?> client : clients) {
        client.get();
      }
      System.out.println(
          "Recent jobs, those that spilled and those that retried a task: "
              + CLUSTER.queryRows(
                  """
                  SELECT count(*), count(*) FILTER (WHERE spilled_bytes > 0), count(*) FILTER (WHERE retried_task_count > 0)
                  FROM system.jobs WHERE kind = 'query'\
                  """));
      System.out.println(
          "Recent jobs that started again: "
              + CLUSTER.queryRows(
                  "SELECT count(DISTINCT job_id) FROM system.finished_stages WHERE job_id LIKE '%.2'"));
    }
    System.out.printf(
        "Compared %d results and %d errors of %d random queries; %d differ; rewrites: %s%n",
        comparedCount.get(),
        rejectedCount.get(),
        QUERY_COUNT + JOIN_QUERY_COUNT,
        differences.size(),
        rewriteCounts);
    System.out.println(scripts.formatCounts());
    assertThat(
            differences.stream()
                .sorted(Comparator.comparingInt(String::length))
                .limit(200)
                .collect(Collectors.joining("\n")))
        .isEmpty();
    assertThat(comparedCount.get()).isGreaterThan((QUERY_COUNT + JOIN_QUERY_COUNT) * 8 / 10);
    assertThat(rewriteCounts).containsAll(REWRITE_PATTERNS);
    scripts.assertCoverage();
  }

  private Void runClient(DatabasePair pair) throws SQLException {
    try (pair) {
      pair.executeSql("SET statement_timeout = '60s'");
      compareScripts(pair);
      pair.executeSql("RESET TimeZone; RESET search_path");
      compareQueries(pair);
    }
    return null;
  }

  private void compareScripts(DatabasePair pair) throws SQLException {
    for (long seed = nextScriptSeed.getAndIncrement();
        seed < FIRST_SEED + SCRIPT_COUNT;
        seed = nextScriptSeed.getAndIncrement()) {
      SplittableRandom random = new SplittableRandom(~seed);
      String settings =
          applySettings(
              pair,
              SIZE_FACTORS.get(random.nextInt(SIZE_FACTORS.size())),
              MEMORY_LIMITS_KB.get(random.nextInt(MEMORY_LIMITS_KB.size())));
      String prefix = "script seed %d (%s) of ".formatted(seed, settings);
      scripts
          .compareScript(pair, seed)
          .ifPresent(difference -> differences.add(prefix + difference));
    }
  }

  /** Returns the statements that it ran on Crossdock. */
  private static String applySettings(DatabasePair pair, int sizeFactor, int memoryLimitKb)
      throws SQLException {
    String settings =
        "SET size_estimate_factor = %d; SET operator_memory_kb = %d"
            .formatted(sizeFactor, memoryLimitKb);
    DatabasePair.executeSql(pair.crossdock(), settings);
    return settings;
  }

  private void compareQueries(DatabasePair pair) throws SQLException {
    DatabasePair.executeSql(pair.postgres(), "SET statement_timeout = '1s'");
    for (long seed = nextSeed.getAndIncrement();
        seed < FIRST_SEED + QUERY_COUNT + JOIN_QUERY_COUNT;
        seed = nextSeed.getAndIncrement()) {
      boolean targetsJoins = seed >= FIRST_SEED + QUERY_COUNT;
      boolean targetsRewrites = targetsJoins || seed / SIZE_FACTORS.size() % 3 == 2;
      String sql =
          (targetsJoins
                  ? new JoinFormGenerator(seed).createQuery()
                  : targetsRewrites
                      ? new RewriteQueryGenerator(seed).createQuery()
                      : new QueryGenerator(seed).createQuery())
              + " LIMIT "
              + MAX_RESULT_ROWS;
      Outcome expected =
          Outcome.runQuery(
              pair.postgres(), TIES_OUTSIDE_FRAME.matcher(sql).replaceAll("$1 EXCLUDE GROUP"));
      if (!expected.isError() || !POSTGRES_LIMIT_STATES.contains(expected.sqlState())) {
        (expected.isError() ? rejectedCount : comparedCount).incrementAndGet();
        // Small tables get the partitioned plans and the task counts of larger ones.
        int sizeFactor =
            (targetsRewrites ? REWRITE_SIZE_FACTORS : SIZE_FACTORS)
                .get((int) (seed % SIZE_FACTORS.size()));
        String settings =
            applySettings(
                pair, sizeFactor, MEMORY_LIMITS_KB.get((int) (seed % MEMORY_LIMITS_KB.size())));
        if (targetsRewrites) {
          String plan = Outcome.runQuery(pair.crossdock(), "EXPLAIN " + sql).rows().toString();
          REWRITE_PATTERNS.stream()
              .filter(pattern -> pattern.matcher(plan).find())
              .forEach(rewriteCounts::add);
        }
        String difference = expected.findDifference(Outcome.runQuery(pair.crossdock(), sql), true);
        if (difference != null) {
          differences.add("seed %d: %s%n  %s; %s".formatted(seed, difference, settings, sql));
        }
      }
    }
  }
}
