package io.crossdock.compatibilitytests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The catalog queries that psql and pgjdbc send. */
class CatalogClientTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster = TestCluster.start("catalog-clients", "--masters=1", "--workers=1");
    // With an invalid port, a Kafka client fails at once instead of after its timeout.
    String unusedAddress = "127.0.0.1:99999";
    cluster.executeSql(
        "CREATE TABLE parcels (id bigint NOT NULL, weight numeric(5, 2))",
        "CREATE VIEW heavy AS SELECT id FROM parcels WHERE weight > 9",
        "CREATE SOURCE scans (scan_time timestamp) WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'scans', format = 'json')"
            .formatted(unusedAddress));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void psqlDescribesObjects() {
    Prerequisites.requireProgram("psql --version", "postgresql-client");
    CommandResult result =
        cluster.runClient(
            "\\dt\n\\dv\n\\dn\n\\l\n\\du\n\\d+ parcels\n\\d+ heavy\n\\d scans\n",
            "psql",
            "-X",
            "--no-align",
            "--set=ON_ERROR_STOP=1");
    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.toString())
        .contains(
            "public|parcels|table|",
            "public|heavy|view|",
            "id|bigint||not null",
            "weight|numeric(5,2)",
            "WHERE weight > 9",
            "scan_time|timestamp without time zone");
  }

  @Test
  void jdbcReadsMetadata() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readColumn(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", "system");
      assertThat(
              readColumn(
                  metadata.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}),
                  "TABLE_NAME"))
          .containsExactly("parcels", "heavy");
      assertThat(readColumn(metadata.getColumns(null, "public", "parcels", "%"), "TYPE_NAME"))
          .containsExactly("int8", "numeric");
      assertThat(readColumn(metadata.getPrimaryKeys(null, "public", "parcels"), "COLUMN_NAME"))
          .isEmpty();
      assertThat(readColumn(metadata.getImportedKeys(null, "public", "parcels"), "FK_NAME"))
          .isEmpty();
      assertThat(
              readColumn(
                  metadata.getIndexInfo(null, "public", "parcels", false, true), "INDEX_NAME"))
          .isEmpty();
      // The driver looks up the type of an interval in pg_type.
      assertThat(
              readColumn(
                  connection.createStatement().executeQuery("SELECT INTERVAL '2 days'"),
                  "interval"))
          .containsExactly("2 days");
    }
  }

  private static List<String> readColumn(ResultSet result, String columnName) throws SQLException {
    List<String> values = new ArrayList<>();
    while (result.next()) {
      values.add(result.getObject(columnName).toString());
    }
    return values;
  }
}
