package io.crossdock.faulttests.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs enough outputs for their checkpoints to pack their files. */
class PackedCheckpointTest {
  private static final int VIEW_COUNT = 64;

  @Test
  void packedFilesSurviveAWorkerLossAndAreUnpackedForOtherEngines(@TempDir Path backupDirectory)
      throws Exception {
    try (StreamFixture fixture = new StreamFixture("stream-packs", "--masters=1", "--workers=2")) {
      fixture.createSource("events", 1, "v INTEGER");
      fixture.executeSql(
          IntStream.range(0, VIEW_COUNT)
              .mapToObj(
                  "CREATE MATERIALIZED VIEW view_%d WITH (parallelism = 1) AS SELECT v, count(*) FROM events GROUP BY v"
                      ::formatted)
              .collect(Collectors.joining(";", "BEGIN;", ";COMMIT")));
      String summary =
          IntStream.range(0, VIEW_COUNT)
              .mapToObj("SELECT * FROM view_%d"::formatted)
              .collect(
                  Collectors.joining(
                      " UNION ALL ",
                      "SELECT v, min(count), max(count), count(*) FROM (",
                      ") a GROUP BY v"));
      fixture.sendValues("events", 1, 2);
      fixture.waitUntilCommitted("view_0");
      Path warehouse = fixture.getCluster().getCommands().getDirectory().resolve("blobs");
      assertThat(StreamFixture.countFiles(List.of(warehouse), ".parquet")).isZero();
      assertThat(StreamFixture.countFiles(List.of(warehouse), ".segment")).isZero();

      fixture.executeSql("BACKUP TO '%s'".formatted(backupDirectory));
      fixture.getCluster().destroyNode("worker-1");
      fixture.sendValues("events", 2, 3);
      fixture.waitUntilCommitted("view_0");
      fixture.assertRows(summary, "1|1|1|64", "2|2|2|64", "3|1|1|64");

      JsonNode table = loadTable(fixture.getCluster().getEnvironment(), "view_0");
      assertThat(Path.of(table.path("metadata-location").asString())).exists();
      assertThat(table.findValuesAsString("manifest-list"))
          .hasSizeGreaterThan(1)
          .allMatch(location -> Files.exists(Path.of(location)));
      assertThat(StreamFixture.countFiles(List.of(warehouse), ".parquet")).isGreaterThan(1);

      fixture.deleteRecordsBefore("events", 0, 2);
      try (TestCluster restored =
          TestCluster.start(
              "restored-packs",
              "--masters=1",
              "--workers=1",
              "--restore-from=" + backupDirectory)) {
        TestCluster.waitUntil(
            "the restored views have caught up",
            () ->
                restored
                    .queryRows(summary + " ORDER BY v")
                    .equals(List.of("1|1|1|64", "2|2|2|64", "3|1|1|64")));
      }
    }
  }

  static JsonNode loadTable(Map<String, String> environment, String tableName) throws IOException {
    URLConnection connection =
        URI.create(
                environment.get("CROSSDOCK_HTTP_URL")
                    + "/iceberg/v1/namespaces/public/tables/"
                    + tableName)
            .toURL()
            .openConnection();
    String login = environment.get("PGUSER") + ":" + environment.get("PGPASSWORD");
    connection.setRequestProperty(
        "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
    try (InputStream input = connection.getInputStream()) {
      return new JsonMapper().readTree(input);
    }
  }
}
