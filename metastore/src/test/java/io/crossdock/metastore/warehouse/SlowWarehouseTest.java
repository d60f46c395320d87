package io.crossdock.metastore.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowWarehouseTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 10, 30})
  void confirmsCommitsAtAnyRequestLatency(int latencySeconds, @TempDir Path directory)
      throws Exception {
    AtomicLong clockNanos = new AtomicLong();
    BlobStore fastStore = BlobStores.create(null);
    BlobStore slowStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(latencySeconds));
              return method.invoke(fastStore, arguments);
            });
    MasterConfig config =
        new MasterConfig(
            "a",
            Map.of("a", new NodeAddress("127.0.0.1", 0)),
            directory,
            directory.resolve("warehouse").toString(),
            null,
            "test-secret",
            "admin",
            "test-password",
            MasterConfig.StartupMode.TRUST_LOCAL_LOG,
            MasterConfig.AdmissionLimits.DEFAULT);
    InMemoryMetadataLog log = new InMemoryMetadataLog();
    try (WarehouseOwnership ownership =
        new WarehouseOwnership(config, log, slowStore, clockNanos::get)) {
      ownership.claimWarehouse(() -> true);
      long logIndex = log.readSnapshot().getIndex();
      CompletableFuture<?> confirmation =
          CompletableFuture.runAsync(
              () -> ownership.getLease().confirmCommit(logIndex), Thread::startVirtualThread);
      // A renewal that precedes the request can confirm the commit with the claim file instead.
      while (!ownership.getLease().isRenewalRequested()) {
        Thread.sleep(1);
      }

      ownership.startRenewal(_ -> {});

      confirmation.join();
      assertThat(directory.resolve("warehouse/_owner")).isDirectoryContaining("glob:**.generation");
    }
  }
}
