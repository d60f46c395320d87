package io.crossdock.faulttests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.data.DatasetUploader;
import io.crossdock.bench.data.Shard;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** S3 objects outside the warehouse. */
@Timeout(600)
class AddedObjectTest {
  private static final String LOCATION = "s3://crossdock/lake";

  @AutoClose private static TestCluster cluster;

  @TempDir Path directory;

  /** The columns span many cache pages, so a scan of one does not cache the other. */
  private void uploadFile(int rowCount) throws Exception {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (SELECT x AS id, md5(x::text) AS code FROM generate_series(1, %d) g(x)) TO '%s/a.parquet'"
              .formatted(rowCount, directory));
    }
    DatasetUploader.uploadFiles(directory, LOCATION, cluster.getEnvironment(), Shard.ALL);
  }

  @BeforeAll
  static void startCluster() throws Exception {
    Prerequisites.requireGarage();
    cluster =
        TestCluster.start("added-object", "--blob-store=garage", "--masters=1", "--workers=1");
  }

  @Test
  void exportsToAKeyWithAnEmptySegment() throws Exception {
    cluster.executeSql("COPY (SELECT 7 AS id) TO 's3://crossdock/out//a.csv' (FORMAT csv, HEADER)");
    assertThat(cluster.queryRows("SELECT * FROM read_csv('s3://crossdock/out')"))
        .containsExactly("7");
    cluster.executeSql("COPY (SELECT 7 WHERE false) TO 's3://crossdock/out//a.csv' (FORMAT csv)");
    assertThat(
            cluster.queryRows(
                "SELECT * FROM read_csv('s3://crossdock/out//a.csv', columns => 'id int')"))
        .isEmpty();
  }

  @Test
  void readsAKeyWithReservedCharacters() throws Exception {
    cluster.executeSql(
        "COPY (SELECT 7 AS id) TO 's3://crossdock/reserved/a b+c%20&:,~ü.csv' (FORMAT csv, HEADER)");
    assertThat(cluster.queryRows("SELECT * FROM read_csv('s3://crossdock/reserved')"))
        .containsExactly("7");
  }

  @Test
  void verifiesTheObjectBeforeEachScan() throws Exception {
    uploadFile(200_000);
    cluster.executeSql(
        "CREATE TABLE parcels (id bigint, code text)",
        "CALL system.add_files('parcels', '%s')".formatted(LOCATION));
    assertThat(cluster.queryRows("SELECT sum(id) FROM parcels")).containsExactly("20000100000");

    uploadFile(300_000);
    assertThatThrownBy(() -> cluster.queryRows("SELECT sum(length(code)) FROM parcels"))
        .hasMessageContaining("has changed since it was added");
  }
}
