package io.crossdock.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.MasterConfig;
import io.crossdock.master.metadata.InMemoryMetadataLog;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarehouseOwnershipTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;
  private final MetadataLog log = new InMemoryMetadataLog();

  @BeforeEach
  void startOriginal() throws IOException {
    claimWarehouse(log, HOST, "original");
  }

  @Test
  void refusesAnotherCluster() {
    assertThatThrownBy(() -> claimWarehouse(new InMemoryMetadataLog(), HOST, "original"))
        .hasMessageContaining("another cluster");
  }

  @Test
  void refusesACopyOnAnotherHostOrPathUntilTheClaimIsDeleted() throws IOException {
    assertThatThrownBy(() -> claimWarehouse(log, "127.0.0.2", "original"))
        .hasMessageContaining("may be a copy");
    assertThatThrownBy(() -> claimWarehouse(log, HOST, "copy"))
        .hasMessageContaining("may be a copy");
    claimWarehouse(log, HOST, "original");

    Files.delete(directory.resolve("warehouse/_owner/a.claim"));
    claimWarehouse(log, HOST, "copy");
    assertThatThrownBy(() -> claimWarehouse(log, HOST, "original"))
        .hasMessageContaining("may be a copy");
  }

  @Test
  void refusesABackupOfTheLogWithoutThatOfTheWarehouse() throws IOException {
    MetadataLog backup = new InMemoryMetadataLog();
    backup.update(transaction ->
        log.readSnapshot()
            .list(WarehouseOwnership.KEYSPACE)
            .forEach((key, id) -> transaction.put(WarehouseOwnership.KEYSPACE, key, id)));
    assertThat(backup.readSnapshot().getIndex()).isEqualTo(log.readSnapshot().getIndex());
    claimWarehouse(log, HOST, "original");
    assertThatThrownBy(() -> claimWarehouse(backup, HOST, "original"))
        .hasMessageContaining("older copy");
  }

  private void claimWarehouse(MetadataLog masterLog, String host, String dataDirectoryName)
      throws IOException {
    MasterConfig config =
        new MasterConfig(
            "a",
            Map.of("a", new NodeAddress(host, 0)),
            Files.createDirectories(directory.resolve(dataDirectoryName)),
            directory.resolve("warehouse").toString(),
            null,
            "test-secret",
            "admin",
            "test-password",
            MasterConfig.StartupMode.JOIN,
            MasterConfig.AdmissionLimits.DEFAULT);
    new WarehouseOwnership(config, masterLog, BlobStores.create(null)).claimWarehouse();
  }
}
