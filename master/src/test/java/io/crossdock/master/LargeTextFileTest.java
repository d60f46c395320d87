package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several tasks read one file, with the rows and the line numbers of a single reader. */
@Timeout(300)
class LargeTextFileTest {
  private static final int ROW_COUNT = 300_000;
  private static final String TEXT = "a note that is long enough for two parts of the file";

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void partsHaveAllRowsAndReportTheLineInTheFile(String format, @TempDir Path directory)
      throws IOException {
    boolean isCsv = format.equals("csv");
    String template = isCsv ? "%s,\"%s\n7,x\"\n" : "{\"id\":%s,\"note\":\"%s\\n7,x\"}\n";
    String rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> template.formatted(id, TEXT))
            .collect(Collectors.joining());
    Path file =
        Files.writeString(directory.resolve("rows." + format), (isCsv ? "id,note\n" : "") + rows);
    String source = "read_%s('%s')".formatted(format, file);
    String sql = "SELECT count(*), sum(id), max(note) FROM " + source;
    try (InProcessCluster cluster =
            new InProcessCluster(Files.createDirectory(directory.resolve("cluster")), 1, 1);
        Session session = cluster.openSession("master-1")) {
      assertThat(runSql(session, sql)).containsExactly("300000|44999850000|" + TEXT + "\n7,x");
      if (isCsv) {
        Path copy = directory.resolve("copy.csv");
        runSql(
            session,
            "COPY (SELECT * FROM %s) TO '%s' (FORMAT csv, HEADER)".formatted(source, copy));
        assertThat(Files.mismatch(file, copy)).isEqualTo(-1);
        assertThat(runSql(session, "SELECT task_count > 1 FROM system.jobs WHERE sql LIKE 'COPY%'"))
            .containsExactly("t");
      }

      Files.writeString(file, template.formatted("true", TEXT), StandardOpenOption.APPEND);
      assertThatThrownBy(() -> runSql(session, sql))
          .hasMessageContaining("line %d: ", isCsv ? 2 * ROW_COUNT + 2 : ROW_COUNT + 1);
    }
  }
}
