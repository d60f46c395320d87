package io.crossdock.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableStore;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableMetadataBroadcastTest {
  record Ping() {}

  private static NettyTransport bindTransport() throws IOException {
    return NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
  }

  @Test
  void anotherMasterLoadsANewVersionWithoutReadingTheBlobStore() throws IOException {
    BlobStore writeOnlyStore =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, _) -> assertThat(method.getName()).isEqualTo("writeAll"));
    try (NettyTransport sender = bindTransport();
        NettyTransport receiver = bindTransport()) {
      TableStore reader =
          TableMetadataBroadcast.createTableStore(
              writeOnlyStore, receiver, List::of, InstantSource.system(), _ -> Duration.ZERO);
      receiver.registerHandler(Ping.class, (ping, context) -> context.reply(ping));
      receiver.startAccepting();
      Connection peer = sender.getConnection(receiver.getLocalAddress());
      TableStore writer =
          TableMetadataBroadcast.createTableStore(
              writeOnlyStore,
              sender,
              () -> List.of(peer),
              InstantSource.system(),
              _ -> Duration.ZERO);
      WrittenFile file =
          new WrittenFile(
              "s3://bucket/t/data/a.parquet", 1000, 100, List.of(), List.of(4L), List.of());
      String location =
          writer.prepareCommit(
              writer.createTable(
                  "s3://bucket/t", List.of(TableColumn.of("id", DataType.BIGINT)), Map.of()),
              new TableChange(List.of(file), List.of(), List.of(), false));
      // A lane delivers its messages in order.
      peer.request(Lane.SHORT_QUERY, new Ping(), Ping.class, Duration.ofSeconds(30)).join();

      assertThat(reader.loadTable(location).listDataFiles())
          .extracting(DataFileInfo::path)
          .containsExactly(file.path());
    }
  }
}
