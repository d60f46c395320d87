package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries a table with more files than one task may open. */
@Timeout(600)
class ManyFilesTest {
  private static final int FILE_COUNT = 700;
  private static final int ROW_COUNT = 3 * FILE_COUNT;

  /** An expression of the key or a filter that no bound decides keeps metadata from being used. */
  private static final Map<String, String> EQUIVALENT_QUERIES =
      ImmutableMap.<String, String>builder()
          .put("SELECT count(*) FROM t", "SELECT count(*) FROM t WHERE id % 1 = 0")
          .put(
              "SELECT count(*) FROM t WHERE day > 20",
              "SELECT count(*) FROM t WHERE day > 20 AND id % 1 = 0")
          .put(
              "SELECT count(*) FROM t WHERE id > 100",
              "SELECT count(*) FROM t WHERE id > 100 AND id % 1 = 0")
          .put(
              "SELECT min(id), count(*), max(id), max(sparse) FROM t",
              "SELECT min(id), count(*), max(id), max(sparse) FROM t WHERE id % 1 = 0")
          .put(
              "SELECT id FROM t ORDER BY id DESC LIMIT 10",
              "SELECT id FROM t ORDER BY id % 100000 DESC LIMIT 10")
          .put(
              "SELECT id FROM t WHERE id > 7 ORDER BY id LIMIT 7 OFFSET 4",
              "SELECT id FROM t WHERE id > 7 ORDER BY id % 100000 LIMIT 7 OFFSET 4")
          .put(
              "SELECT id FROM t ORDER BY sparse DESC, id LIMIT 30",
              "SELECT id FROM t ORDER BY sparse % 100000 DESC, id LIMIT 30")
          .put(
              "SELECT id FROM t ORDER BY sparse, id LIMIT 30",
              "SELECT id FROM t ORDER BY sparse % 100000, id LIMIT 30")
          .put(
              "SELECT id FROM t ORDER BY day DESC, id LIMIT 4",
              "SELECT id FROM t ORDER BY day % 100000 DESC, id LIMIT 4")
          .buildOrThrow();

  @Test
  void answersFromMetadataAndSharedSplitsFollowEachCommit(@TempDir Path directory)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 3);
        Session session = cluster.openSession("master-1")) {
      runSql(
          session,
          """
          CREATE TABLE t (id bigint, day int, sparse int) WITH (partitioning = 'day');
          INSERT INTO t SELECT i, i / 3, CASE WHEN i %% 100 > 0 THEN i END FROM generate_series(0, %d) s(i)
          """
              .formatted(ROW_COUNT - 1));
      long expectedSum = (long) ROW_COUNT * (ROW_COUNT - 1) / 2;
      assertAnswers(session, expectedSum);
      assertThat(runSql(session, "EXPLAIN SELECT count(*) FROM t WHERE day > 20").toString())
          .doesNotContain("Scan");
      assertThat(runSql(session, "EXPLAIN SELECT max(id) FROM t").toString())
          .contains(">= " + (ROW_COUNT - 3));

      List<Integer> deletedIds =
          List.of(0, 1, 2, 4, 500, ROW_COUNT - 5, ROW_COUNT - 3, ROW_COUNT - 2, ROW_COUNT - 1);
      for (List<Integer> ids : Lists.partition(deletedIds, 5)) {
        runSql(session, "DELETE FROM t WHERE id IN (%s)".formatted(Joiner.on(", ").join(ids)));
        expectedSum -= ids.stream().mapToInt(id -> id).sum();
        assertAnswers(session, expectedSum);
      }
      runSql(session, "INSERT INTO t VALUES (9000, 5, NULL)");
      assertAnswers(session, expectedSum + 9000);

      runSql(session, "CREATE TABLE large AS SELECT i FROM generate_series(1, 4200000) s(i)");
      runSql(session, "DELETE FROM large WHERE i = 7");
      assertThat(runSql(session, "EXPLAIN SELECT count(*) FROM large").toString())
          .doesNotContain("Scan");
      assertThat(runSql(session, "SELECT count(*) FROM large"))
          .isEqualTo(runSql(session, "SELECT 4199999::bigint"));
      assertThat(runSql(session, "SELECT count(*) FROM large WHERE i > 5"))
          .isEqualTo(runSql(session, "SELECT 4199994::bigint"));
    }
  }

  private static void assertAnswers(Session session, long expectedSum) {
    assertThat(runSql(session, "SELECT sum(id) FROM t"))
        .isEqualTo(runSql(session, "SELECT %d::numeric".formatted(expectedSum)));
    assertThat(runSql(session, "SELECT id FROM t WHERE id % 1000 = 999 LIMIT 10")).hasSize(2);
    EQUIVALENT_QUERIES.forEach((query, equivalent) ->
        assertThat(runSql(session, query)).as(query).isEqualTo(runSql(session, equivalent)));
  }
}
