package io.crossdock.metastore.staging;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.raft.Voters;
import io.crossdock.metastore.garbage.BatchId;
import io.crossdock.metastore.garbage.PackGroup;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.StagingProgress;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.FileBatch;
import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three masters with real sockets and disks, and one log. */
class StagingServiceTest {
  private static final List<String> NAMES = List.of("first", "second", "third");
  private static final JobLease LEASE = new JobLease("job", JobKind.STREAM, "first", 1, 1);
  private static final byte[] CONTENT = new byte[100_000];

  @TempDir private Path directory;
  private final InMemoryMetadataLog log = new InMemoryMetadataLog();
  private final Map<String, NettyTransport> transports = new HashMap<>();
  private final Map<String, StagingService> services = new HashMap<>();
  private BatchLedger ledger;

  @BeforeEach
  void startMasters() throws IOException {
    new Random(1).nextBytes(CONTENT);
    log.update(transaction -> transaction.put(JobLease.KEYSPACE, "job", LEASE));
    for (String name : NAMES) {
      startMaster(name, Long.MAX_VALUE);
    }
    ledger =
        new BatchLedger(
            LEASE,
            log.getLocalSnapshot().getIndex(),
            (id, batch) -> getService("first").storeBatch(id, batch));
  }

  @AfterEach
  void stopMasters() {
    NAMES.forEach(this::stopMaster);
  }

  @Test
  void batchNeedsAMajority() throws IOException {
    stopMaster("third");
    stageFile("a").join();
    stopMaster("second");
    assertThatThrownBy(() -> stageFile("b").join()).isInstanceOf(CompletionException.class);
    assertThat(ledger.listUnlogged().ids()).hasSize(1);

    startMaster("second", CONTENT.length + 1000);
    assertThatThrownBy(() -> stageFile("c").join())
        .as("a full quota")
        .isInstanceOf(CompletionException.class);
    assertThat(getService("second").findFile("a", false)).isEqualTo(CONTENT);
  }

  @Test
  void mastersCopyTheBatchesThatTheyMissedOrLost() throws IOException {
    stopMaster("third");
    stageFile("a").join();
    logBatches();
    startMaster("third", Long.MAX_VALUE);
    assertThat(getService("third").findFile("a", false)).isEqualTo(CONTENT);

    // Each master loses its disk in turn.
    for (String name : NAMES) {
      reconcileAll();
      stopMaster(name);
      LocalFiles.deleteRecursively(directory.resolve(name));
      startMaster(name, Long.MAX_VALUE);
    }
    reconcileAll();
    stopMaster("first");
    stopMaster("second");
    assertThat(getService("third").findFile("a", false)).isEqualTo(CONTENT);
  }

  @Test
  void damagedCopyIsReplaced() throws IOException {
    stopMaster("third");
    stageFile("a").join();
    Path path = directory.resolve("first").resolve(logBatches().getFirst().format());
    byte[] intact = Files.readAllBytes(path);
    byte[] damaged = intact.clone();
    damaged[damaged.length - 1] ^= 1;
    Files.write(path, damaged);
    assertThat(getService("first").findFile("a", false)).isEqualTo(CONTENT);
    startMaster("third", Long.MAX_VALUE);
    reconcileAll();
    assertThat(path).hasBinaryContent(intact);
  }

  @Test
  void batchStaysUntilItIsUploadedOrCanNeverBeLogged() throws IOException {
    // With two masters, no write is still in flight after the reply.
    stopMaster("third");
    stageFile("uploaded").join();
    logBatches();
    stageFile("unlogged").join();
    reconcileAll();
    assertThat(getService("first").findFile("uploaded", true)).isNotNull();

    log.update(transaction -> transaction.remove(PackGroup.KEYSPACE, "group"));
    reconcileAll();
    assertThat(getService("first").findFile("uploaded", true)).isNull();
    assertThat(getService("first").findFile("unlogged", true)).isNotNull();

    log.update(LEASE::advanceEpoch);
    reconcileAll();
    assertThat(getService("first").findFile("unlogged", true)).isNull();
  }

  @Test
  void fileIsNotMissingUnlessAMajorityLacksIt() throws IOException {
    stopMaster("third");
    assertThat(getService("first").findFile("absent", true)).isNull();
    stopMaster("second");
    assertThatThrownBy(() -> getService("first").findFile("absent", true))
        .isInstanceOf(IOException.class);
  }

  private CompletableFuture<?> stageFile(String location) {
    return ledger.stageBatch(FileBatch.encodeFiles(Map.of(location, CONTENT)));
  }

  private List<BatchId> logBatches() {
    BatchLedger.Unlogged batches = ledger.listUnlogged();
    log.update(transaction -> {
      transaction.put(PackGroup.KEYSPACE, "group", new PackGroup(List.of(), batches.ids()));
      transaction.put(StagingProgress.KEYSPACE, "job", batches.progress());
    });
    ledger.markLogged(batches);
    return batches.ids();
  }

  /** A batch is copied in the second round that misses it. */
  private void reconcileAll() {
    for (int round = 0; round < 2; round++) {
      services.values().forEach(StagingService::reconcileBatches);
    }
  }

  private StagingService getService(String name) {
    return requireNonNull(services.get(name));
  }

  private void startMaster(String name, long quotaBytes) throws IOException {
    NettyTransport transport =
        NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
    transports.put(name, transport);
    StagingService.Masters masters =
        new StagingService.Masters() {
          @Override
          public Voters getVoters() {
            return new Voters(List.of(Set.copyOf(NAMES)));
          }

          @Override
          public Connection getConnection(String masterName) {
            return transport.getConnection(
                requireNonNull(transports.get(masterName)).getLocalAddress());
          }

          @Override
          public boolean isResponsive(String masterName) {
            return true;
          }
        };
    services.put(
        name,
        new StagingService(name, directory.resolve(name), quotaBytes, transport, log, masters));
    transport.startAccepting();
  }

  private void stopMaster(String name) {
    StagingService service = services.remove(name);
    if (service != null) {
      service.close();
      requireNonNull(transports.get(name)).close();
    }
  }
}
