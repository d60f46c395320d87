package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class TopNPruningTest {
  private static final List<String> KEYS =
      List.of("id", "tied", "sparse", "ratio", "label", "padded", "amount", "duration");
  private static final List<String> INPUTS =
      List.of(
          "events",
          "events WHERE id % 41 = 0",
          "events LEFT JOIN hubs ON hub_id = tied",
          "hubs LEFT JOIN events ON hub_id = tied",
          "(SELECT * FROM events WHERE id < 9000 UNION ALL SELECT * FROM events WHERE id > 20000) u");

  /** A window function orders all rows, and passes no bound to the scan. */
  @Test
  void returnsThePrefixOfTheWholeOrder(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2);
        Session session = cluster.openSession("master-1")) {
      createTables(session);
      int queryIndex = 0;
      for (String key : KEYS) {
        for (String direction : List.of("", "NULLS FIRST", "DESC", "DESC NULLS LAST")) {
          for (String input : INPUTS) {
            String order = "ORDER BY %s %s, id DESC".formatted(key, direction);
            int limit = List.of(1, 20, 300).get(queryIndex++ % 3);
            String sql = "SELECT id FROM %s %s LIMIT %d".formatted(input, order, limit);
            assertThat(runSql(session, sql))
                .as(sql)
                .isEqualTo(
                    runSql(
                        session,
                        "SELECT id FROM (SELECT id, row_number() OVER (%s) AS n FROM %s) t WHERE n <= %d ORDER BY n"
                            .formatted(order, input, limit)));
          }
        }
      }
    }
  }

  private static void createTables(Session session) {
    runSql(
        session,
        """
        CREATE TABLE events (id int, tied int, sparse bigint, ratio float8, label text, padded char(6), amount numeric, duration interval);
        CREATE TABLE hubs AS SELECT i AS hub_id FROM generate_series(-2, 3) t(i)
        """);
    for (int file : List.of(3, 0, 5, 1, 4, 2)) {
      runSql(
          session,
          """
          INSERT INTO events
          SELECT i, CASE WHEN i %% 7001 > 0 THEN i %% 50 END, CASE WHEN i %% 211 = 0 THEN -i END,
            CASE WHEN i %% 9001 = 0 THEN 'NaN'::float8 ELSE round(sin(i::float8) * i / 99) * (i %% 2) END,
            CASE WHEN i %% 8999 > 0 THEN md5(i::text) END, i * 7919 %% 997 || repeat(chr(9), i %% 2),
            i * 7919 %% 10007 / 7.0, i %% 3 * INTERVAL '1 month' + i %% 61 * INTERVAL '1 day'
          FROM generate_series(%d, %d) t(i)
          """
              .formatted(file * 5000, file * 5000 + 4999));
    }
  }
}
