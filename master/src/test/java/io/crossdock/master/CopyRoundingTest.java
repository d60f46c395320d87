package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class CopyRoundingTest {
  @Test
  void timesAreRoundedToThePrecisionOfTheirColumns(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "2026-01-01 10:00:00.5,2026-01-01 10:00:00.55+00,10:00:00.125\n");
    try (InProcessCluster cluster =
            new InProcessCluster(Files.createDirectory(directory.resolve("cluster")), 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE scans (a timestamp(0), b timestamptz(1), c time(2))");
      runSql(session, "COPY scans FROM '%s' (FORMAT csv)".formatted(file));
      assertThat(
              runSql(session, "SELECT a::text, (b AT TIME ZONE 'UTC')::text, c::text FROM scans"))
          .containsExactly("2026-01-01 10:00:01|2026-01-01 10:00:00.6|10:00:00.13");
    }
  }
}
