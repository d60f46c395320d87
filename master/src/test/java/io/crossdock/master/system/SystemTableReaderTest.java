package io.crossdock.master.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.metastore.history.StoredErrors;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemTableReaderTest {
  record CurrentRow(long first, long second) {}

  record EarlierRow(long first) {}

  @Test
  void columnThatAnEarlierReleaseLacksIsNull(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 0);
        BlobStore store = BlobStores.create(null);
        NettyTransport transport =
            NettyTransport.bind(
                new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1))) {
      SystemCatalog catalog = new SystemCatalog(transport, List::of);
      catalog.addTable(
          new SystemTable<>("t", CurrentRow.class, true, () -> List.of(new CurrentRow(1, 2))));
      catalog.addTable(
          new SystemTable<>("t", EarlierRow.class, true, () -> List.of(new EarlierRow(3))));
      MasterConfig config =
          TestConfigs.buildConfig(
              "master-1", cluster.getMasterAddresses(), directory, MasterConfig.StartupMode.JOIN);
      SystemTableReader reader =
          new SystemTableReader(
              catalog,
              new StoredErrors(store, config),
              cluster.getLog("master-1").getLocalSnapshot(),
              "admin");

      assertThat(reader.readTable("t").rows())
          .containsExactly(
              List.of(new LongValue(1), new LongValue(2)),
              List.of(new LongValue(3), ScalarValue.ofNull()));
    }
  }
}
