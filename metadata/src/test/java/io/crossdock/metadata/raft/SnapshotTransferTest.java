package io.crossdock.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Stopwatch;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataStore;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTransferTest {
  @Test
  void failedTransferDelaysTheNextAttempt(@TempDir Path directory) throws IOException {
    TransportConfig config = new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1);
    try (NettyTransport leader = NettyTransport.bind(config);
        NettyTransport followerWithoutHandler = NettyTransport.bind(config)) {
      followerWithoutHandler.startAccepting();
      MasterConfig masterConfig =
          TestConfigs.buildConfig(
              "a",
              Map.of("a", leader.getLocalAddress(), "b", followerWithoutHandler.getLocalAddress()),
              directory,
              MasterConfig.StartupMode.JOIN);
      RecoveryGuard guard = new RecoveryGuard();
      RecoveryWitness witness = new RecoveryWitness(masterConfig, BlobStores.create(null));
      TransportServerRpc rpc =
          new TransportServerRpc(
              leader,
              new ReplicaGroup(masterConfig, leader, new MetadataStore(), guard, witness),
              witness,
              guard,
              new RefillGuard(guard, new StorageFiles(directory)),
              new StorageSynchronizer(directory),
              new DiskProbe());
      InstallSnapshotRequestProto request =
          InstallSnapshotRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder().setReplyId(ByteString.copyFromUtf8("b")))
              .build();
      // The first call also opens the connection.
      for (int attempt = 0; attempt < 2; attempt++) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        assertThatIOException().isThrownBy(() -> rpc.installSnapshot(request));
        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
      }
    }
  }
}
