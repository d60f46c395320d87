package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A statement that reads files returns each of their values unchanged, or fails. */
@Timeout(300)
final class FileLoadTest {
  private static final String HEADER_ERROR = "set the option header to true or false";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(Files.createDirectory(directory.resolve("cluster")), 1, 1);
    session = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  private static Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "input", ""), content);
  }

  private static void assertRefused(String sql, String... messageParts) {
    assertThatThrownBy(() -> runSql(session, sql), "%s", sql).hasMessageContainingAll(messageParts);
  }

  @Test
  void detectedHeaderWhoseNamesAreNeverSeenNeedsAnOption() throws IOException {
    Path file = writeFile("Kiel,pending\nUlm,5\nJena,7\n");
    runSql(session, "CREATE TABLE hubs (name text, dock_count text)");
    for (String statement :
        List.of(
            "INSERT INTO hubs SELECT * FROM read_csv('%s')",
            "INSERT OVERWRITE hubs WITH f AS (SELECT * FROM read_csv('%s', header => 'auto')) TABLE f",
            "MERGE INTO hubs USING read_csv('%s') f (a, b) ON false WHEN NOT MATCHED THEN INSERT VALUES (a, b::text)",
            "CREATE TABLE renamed (a, b) AS SELECT * FROM read_csv('%s')",
            "SELECT a FROM read_csv('%s') f (a, b)",
            "WITH f (a, b) AS (SELECT * FROM read_csv('%s')) TABLE f",
            "SELECT * FROM read_csv('%s', columns => 'name text, dock_count int')")) {
      assertRefused(statement.formatted(file), "line 1", HEADER_ERROR);
    }
    assertThat(runSql(session, "TABLE hubs")).isEmpty();
  }

  @Test
  void nameInStatementOrTargetConfirmsDetectedHeader() throws IOException {
    Path file = writeFile("Hub name,Gates\nUlm,5\n");
    runSql(session, "CREATE TABLE same_name (\"Hub Name\" text, b int)");
    runSql(session, "CREATE TABLE other_names (a text, b int)");
    runSql(session, "INSERT INTO same_name SELECT * FROM read_csv('%s')".formatted(file));
    for (String query :
        List.of(
            "SELECT hub_name, gates FROM read_csv('%s')",
            "SELECT * FROM read_csv('%s') f WHERE f.gates > 0",
            "SELECT * FROM read_csv('%s', header => true)")) {
      runSql(session, "INSERT INTO other_names " + query.formatted(file));
    }
    assertThat(runSql(session, "TABLE same_name UNION ALL TABLE other_names"))
        .containsExactly("Ulm|5", "Ulm|5", "Ulm|5", "Ulm|5");
    assertThat(runSql(session, "SELECT count(*) FROM read_csv('%s')".formatted(file)))
        .containsExactly("1");
  }

  @Test
  void dateOrderAppliesWhereverTheDateIsInTheValue() throws IOException {
    for (String value :
        List.of(
            "Fri 03/04/2026 10:30",
            "Friday, 3-4-2026",
            "10:30:00 03.04.2026",
            "10:30 PM +00:00 03/04/26",
            "03 04 2026",
            "03/04/2026Z",
            "03/04/2026t10:30")) {
      String csv = "read_csv('%s'".formatted(writeFile("due\n\"%s\"\n".formatted(value)));
      String json = "read_json('%s'".formatted(writeFile("{\"due\": \"%s\"}".formatted(value)));
      for (String call : List.of(csv, json)) {
        String query =
            "SELECT due::date::text FROM %s, columns => 'due timestamptz'".formatted(call);
        assertThat(runSql(session, query + ", date_order => 'dmy')"))
            .as(value)
            .containsExactly("2026-04-03");
        assertThat(runSql(session, query + ", date_order => 'mdy')"))
            .as(value)
            .containsExactly("2026-03-04");
        if (!value.contains(".")) {
          assertRefused(query + ")", "date_order");
        }
      }
    }
  }

  @Test
  void dateOrderAppliesToNestedValuesOfDelimitedFile() throws IOException {
    runSql(session, "CREATE TABLE closures (days date[], reason row(note text, due date))");
    String copy =
        "COPY closures FROM '%s'"
            .formatted(writeFile("{03/04/2026,2026-05-06}\t(03/04/2026,07/08/2026)\n"));
    assertRefused(copy, "line 1", "date_order");
    runSql(session, copy + " (date_order 'dmy')");
    assertThat(runSql(session, "SELECT days::text, reason::text FROM closures"))
        .containsExactly("{2026-04-03,2026-05-06}|(03/04/2026,2026-08-07)");
  }

  @Test
  void ambiguousZoneOffsetIsAnErrorInAnyRowOfAnInferredColumn() throws IOException {
    String instant = "2026-03-15 10:00:00-05:00";
    for (String time :
        List.of(
            "10:00-12:00",
            "22:00-06:00",
            "9:00 AM - 1:00 PM",
            "0800-1200",
            "08:00:00-12:00:00",
            "10:00 GMT+1",
            "10:00:00 UTC+01:00")) {
      for (int rowCount : List.of(1, 20_000)) {
        String value = "2026-03-16 " + time;
        assertRefused(
            "SELECT max(due) FROM read_csv('%s')"
                .formatted(writeFile("due\n" + (instant + "\n").repeat(rowCount) + value + "\n")),
            "line " + (rowCount + 2),
            "option columns");
        String object = "{\"due\":\"%s\"}\n";
        assertRefused(
            "SELECT max(due) FROM read_json('%s')"
                .formatted(
                    writeFile(
                        object.formatted(instant).repeat(rowCount) + object.formatted(value))),
            "line " + (rowCount + 1),
            "option columns");
      }
    }
  }
}
