package io.crossdock.metastore.warehouse;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.crossdock.metadata.ClusterId;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.LogLineage;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.Polling;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarehouseOwnershipTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;
  private final MetadataLog log = new InMemoryMetadataLog();
  private long nowNanos;
  private BlobStore blobStore = BlobStores.create(null);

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
  void restartsOnAFullWarehouseAndStillRefusesAnOlderLog() throws IOException {
    MetadataLog backup = copyLog();
    fillWarehouse(Long.MAX_VALUE);
    assertThat(claimWarehouse(log, HOST, "original").getLease().isValid()).isTrue();
    assertThatThrownBy(() -> claimWarehouse(backup, HOST, "original"))
        .hasMessageContaining("older copy");
  }

  @Test
  void restoredMasterUsesTheReserveOfAFullWarehouse() throws IOException {
    // XFS needs 200 KB to create a file, and another writer takes the first freed space.
    fillWarehouse(350_000);
    WarehouseOwnership copy = createCopy();
    assertDelayed(copy);
    nowNanos = TakeoverDelay.DELAY.toNanos();
    copy.claimWarehouse(() -> false);
    assertThat(copy.getLease().isValid()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsOnAWarehouseThatRefusesEmptyFilesToo(boolean isRestored) throws IOException {
    BlobStore delegate = BlobStores.create(null);
    int maxFileCount = delegate.list(directory + "/warehouse").size();
    blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().matches("writeAll|replaceAll")
                  && delegate.list(directory + "/warehouse").size() >= maxFileCount) {
                throw new IOException("No space left on device");
              }
              return method.invoke(delegate, arguments);
            });
    WarehouseOwnership master =
        isRestored
            ? createCopy()
            : createOwnership(log, HOST, "original", MasterConfig.StartupMode.JOIN);
    if (isRestored) {
      assertDelayed(master);
      nowNanos = TakeoverDelay.DELAY.toNanos();
    }
    master.claimWarehouse(() -> false);
    assertThat(master.getLease().isValid()).isTrue();
  }

  /** Refuses files that are not empty until deletions have freed {@code missingBytes}. */
  private void fillWarehouse(long missingBytes) throws IOException {
    BlobStore delegate = BlobStores.create(null);
    long capacityBytes = countWarehouseBytes() - missingBytes;
    blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().matches("writeAll|replaceAll")
                  && ((byte[]) arguments[1]).length > 0
                  && countWarehouseBytes() + ((byte[]) arguments[1]).length > capacityBytes) {
                throw new IOException("No space left on device");
              }
              return method.invoke(delegate, arguments);
            });
  }

  private long countWarehouseBytes() throws IOException {
    return blobStore.list(directory + "/warehouse").stream().mapToLong(BlobInfo::sizeBytes).sum();
  }

  /** Earlier releases logged a cluster id, but no marker. */
  @Test
  void distinguishesTheLogsOfTwoClustersWithoutMarkers() throws IOException {
    LogLineage original = LogLineage.readFrom(log.readSnapshot());
    claimWarehouse(log, HOST, "original");
    MetadataLog otherLog = new InMemoryMetadataLog();
    assertThat(LogLineage.readFrom(log.readSnapshot()).divergesFrom(original)).isFalse();
    assertThat(LogLineage.readFrom(otherLog.readSnapshot()).divergesFrom(original)).isFalse();

    LocalFiles.deleteRecursively(directory.resolve("warehouse"));
    claimWarehouse(otherLog, HOST, "original");
    assertThat(LogLineage.readFrom(otherLog.readSnapshot()).divergesFrom(original)).isTrue();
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
            .list(ClusterId.KEYSPACE)
            .forEach((key, id) -> transaction.put(ClusterId.KEYSPACE, key, id)));
    assertThat(backup.readSnapshot().getIndex()).isEqualTo(log.readSnapshot().getIndex());
    claimWarehouse(log, HOST, "original");
    assertThatThrownBy(() -> claimWarehouse(backup, HOST, "original"))
        .hasMessageContaining("older copy");
  }

  /** Returns a log with the same index and the same entries of {@link WarehouseOwnership}. */
  private MetadataLog copyLog() {
    MetadataLog copy = new InMemoryMetadataLog();
    while (copy.readSnapshot().getIndex() < log.readSnapshot().getIndex()) {
      copy.update(transaction -> {
        copyEntries(ClusterId.KEYSPACE, transaction);
        copyEntries(WarehouseOwnership.GENERATIONS, transaction);
      });
    }
    return copy;
  }

  private <V> void copyEntries(Keyspace<V> keyspace, MetadataTransaction transaction) {
    log.readSnapshot()
        .list(keyspace)
        .forEach((key, value) -> transaction.put(keyspace, key, value));
  }

  @Test
  void refusesAnOlderLogWhoseIndexElectionsHaveAdvanced() throws IOException {
    MetadataLog copy = copyLog();
    claimWarehouse(log, HOST, "original");
    for (int i = 0; i < 10; i++) {
      copy.update(transaction -> transaction.remove(Garbage.KEYSPACE, "none"));
    }
    assertThatThrownBy(() -> claimWarehouse(copy, HOST, "original"))
        .isInstanceOf(WarehouseOwnership.ForeignWarehouseException.class)
        .hasMessageContaining("older copy");
  }

  /** Returns the table's metadata file. */
  private Path createTable() throws IOException {
    return createTable("t");
  }

  private Path createTable(String name) throws IOException {
    Path tableDirectory = directory.resolve("warehouse/" + name);
    Path metadataFile =
        Files.createFile(
            Files.createDirectories(tableDirectory.resolve("metadata")).resolve("0.json"));
    log.update(transaction ->
        Relations.putRelation(
            transaction,
            new Relation(
                name,
                "public",
                name,
                Relation.Kind.TABLE,
                "admin",
                tableDirectory.toString(),
                metadataFile.toString(),
                null,
                null)));
    return metadataFile;
  }

  @Test
  void refusesAWarehouseThatIsOlderThanTheLogUntilItsClaimsAreDeleted() throws IOException {
    Path claimFile = directory.resolve("warehouse/_owner/a.claim");
    byte[] backup = Files.readAllBytes(claimFile);
    claimWarehouse(log, HOST, "original");
    Files.delete(createTable());
    Files.write(claimFile, backup);
    assertThatThrownBy(() -> claimWarehouse(log, HOST, "original"))
        .isInstanceOf(WarehouseOwnership.ForeignWarehouseException.class)
        .hasMessageContainingAll("older than the log", "0.json");
    assertThat(claimFile).hasBinaryContent(backup);

    Files.delete(claimFile);
    claimWarehouse(log, HOST, "original");
  }

  @Test
  void looksUpTablesConcurrentlyUntilARunningMasterHasStoredItsRenewal() throws IOException {
    for (int i = 0; i < 300; i++) {
      createTable("t" + i);
    }
    log.update(transaction ->
        transaction.put(
            WarehouseOwnership.GENERATIONS, "id", new WarehouseOwnership.Generation(5, true)));
    BlobStore delegate = BlobStores.create(null);
    CountDownLatch concurrentLookups = new CountDownLatch(8);
    AtomicLong lookupCount = new AtomicLong();
    blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("findInfo")
                  && arguments[0].toString().endsWith(".json")) {
                if (lookupCount.incrementAndGet() == 1) {
                  Files.createFile(directory.resolve("warehouse/_owner/5.generation"));
                }
                concurrentLookups.countDown();
                assertThat(concurrentLookups.await(30, TimeUnit.SECONDS)).isTrue();
              }
              return method.invoke(delegate, arguments);
            });

    claimWarehouse(log, HOST, "original");

    assertThat(lookupCount).hasValueLessThan(100);
  }

  @Test
  void findsAMissingFileAmongManyTables() throws IOException {
    for (int i = 0; i < 100; i++) {
      createTable("t" + i);
    }
    Files.delete(createTable("u"));
    log.update(transaction ->
        transaction.put(
            WarehouseOwnership.GENERATIONS, "id", new WarehouseOwnership.Generation(5, true)));
    assertThatThrownBy(() -> claimWarehouse(log, HOST, "original"))
        .hasMessageContainingAll("older than the log", "u/metadata/0.json");
  }

  @Test
  void acceptsALostRenewalOrADamagedTable() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    Path metadataFile = createTable();
    Path claimFile = directory.resolve("warehouse/_owner/a.claim");
    byte[] previousClaim = Files.readAllBytes(claimFile);
    original.renewClaim();
    Files.write(claimFile, previousClaim);
    claimWarehouse(log, HOST, "original");

    Files.delete(metadataFile);
    claimWarehouse(log, HOST, "original");
  }

  @Test
  void stopsAPausedOriginalWhoseCopyHasStarted() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    WarehouseOwnership copy = claimWarehouse(copyLog(), HOST, "original");
    assertThatThrownBy(original::renewClaim)
        .isInstanceOf(WarehouseOwnership.ForeignWarehouseException.class);
    copy.renewClaim();
  }

  /** Returns a master with a copy of the log, in another directory at the original's path. */
  private WarehouseOwnership createCopy() throws IOException {
    Files.move(directory.resolve("original"), directory.resolve("moved"));
    return createOwnership(copyLog(), HOST, "original", MasterConfig.StartupMode.JOIN);
  }

  private static void assertDelayed(WarehouseOwnership copy) {
    assertThatThrownBy(() -> copy.claimWarehouse(() -> false))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("20 s to renew");
  }

  @Test
  void refusesACopyThatStartsBeforeTheOriginalsNextRenewal() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    WarehouseOwnership copy = createCopy();

    assertDelayed(copy);
    nowNanos = TakeoverDelay.DELAY.toNanos() - 1;
    assertDelayed(copy);
    original.renewClaim();
    nowNanos = TakeoverDelay.DELAY.toNanos();

    assertThatThrownBy(() -> copy.claimWarehouse(() -> false)).hasMessageContaining("older copy");
    assertThat(original.getLease().checkValidity()).isTrue();
  }

  @Test
  void doesNotDelayAMasterThatJoinsItsRunningCluster() throws IOException {
    WarehouseOwnership replacement = createCopy();

    replacement.claimWarehouse(() -> true);

    assertThat(replacement.getLease().checkValidity()).isTrue();
  }

  @Test
  void resumedOriginalNeitherDeletesNorAcknowledgesAfterATakeover() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    WarehouseOwnership copy = createCopy();
    assertDelayed(copy);
    nowNanos = TakeoverDelay.DELAY.toNanos();
    copy.claimWarehouse(() -> false);

    assertThat(original.getLease().checkValidity()).isFalse();
    assertThatThrownBy(original::renewClaim).hasMessageContaining("older copy");
    assertThatThrownBy(() -> original.getLease().confirmCommit(log.readSnapshot().getIndex()))
        .hasMessageContaining("older copy");
    assertThat(copy.getLease().checkValidity()).isTrue();
  }

  @Test
  void refusesAWarehouseWithoutClaimsAndTables() throws IOException {
    Path warehouse = directory.resolve("warehouse");
    createTable();

    Path unmounted = Files.move(warehouse, directory.resolve("unmounted"));
    assertThatThrownBy(() -> claimWarehouse(log, HOST, "original"))
        .isInstanceOf(WarehouseOwnership.ForeignWarehouseException.class)
        .hasMessageContaining("mounted");
    assertThat(warehouse).doesNotExist();

    Files.move(unmounted, warehouse);
    LocalFiles.deleteRecursively(warehouse.resolve("_owner"));
    claimWarehouse(log, HOST, "original");
  }

  @Test
  void refusesACopyOfARunningCluster() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    MetadataLog copy = copyLog();
    original.renewClaim();
    assertThatThrownBy(() -> claimWarehouse(copy, HOST, "original"))
        .hasMessageContaining("older copy");
    claimWarehouse(log, HOST, "original");
  }

  /** Returns the log index of a new commit. */
  private long commitChange() {
    log.update(transaction -> transaction.remove(Garbage.KEYSPACE, "none"));
    return log.readSnapshot().getIndex();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesACopyThatPrecedesAnAcknowledgementOrADeletion(boolean isDeletion) throws IOException {
    MetadataLog copy;
    try (WarehouseOwnership original = claimWarehouse(log, HOST, "original")) {
      original.startRenewal(_ -> {});
      original.getLease().confirmCommit(commitChange());
      copy = copyLog();
      if (isDeletion) {
        assertThat(original.getLease().prepareDeletion(commitChange())).isTrue();
      } else {
        original.getLease().confirmCommit(commitChange());
      }
    }

    assertThatThrownBy(() -> claimWarehouse(copy, HOST, "original"))
        .hasMessageContaining("older copy");
  }

  @Test
  void repeatsAFailedRenewalBeforeADeletion() {
    AtomicReference<WarehouseLease> lease = new AtomicReference<>();
    AtomicLong attemptCount = new AtomicLong();
    lease.set(
        new WarehouseLease(
            () -> 0, () -> lease.get().recordRenewal(1, attemptCount.incrementAndGet() > 1)));
    lease.get().extendLease(lease.get().readClocks());

    assertThat(lease.get().prepareDeletion(1)).isTrue();
    assertThat(lease.get().isRenewalRequested()).isFalse();
  }

  @Test
  void deletesButDoesNotAcknowledgeWithoutARenewal() throws IOException {
    try (WarehouseOwnership original = claimWarehouse(log, HOST, "original")) {
      Files.delete(directory.resolve("warehouse/_owner/warehouse"));
      original.startRenewal(_ -> {});

      assertThat(original.getLease().prepareDeletion(commitChange())).isTrue();
      assertThat(original.getLease().isRenewalRequested()).isTrue();
    }
    AtomicLong clockNanos = new AtomicLong();
    WarehouseLease lease =
        new WarehouseLease(clockNanos::get, () -> clockNanos.set(Long.MAX_VALUE));
    lease.recordRenewal(1, false);

    assertThatThrownBy(() -> lease.confirmCommit(1)).hasMessageContaining("not confirmed");
  }

  /** Each request takes 3 s, as while a Garage node is silent. Concurrent reads share that time. */
  @Test
  void renewsWithinItsLeaseOnASlowBlobStore() throws IOException {
    BlobStore fastStore = blobStore;
    Path claimFile = directory.resolve("warehouse/_owner/a.claim");
    Files.copy(claimFile, claimFile.resolveSibling("b.claim"));
    Files.copy(claimFile, claimFile.resolveSibling("c.claim"));
    Runnable advanceClock = () -> nowNanos += TimeUnit.SECONDS.toNanos(3);
    CyclicBarrier claimReads = new CyclicBarrier(3, advanceClock);
    blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("readAll")) {
                claimReads.await(30, TimeUnit.SECONDS);
              } else {
                advanceClock.run();
              }
              return method.invoke(fastStore, arguments);
            });

    try (WarehouseOwnership original = claimWarehouse(log, HOST, "original")) {
      original.renewClaim();

      assertThat(original.getLease().checkValidity()).isTrue();
    }
  }

  /** Runs {@code action} before the first write of a file whose name ends with {@code suffix}. */
  private void interceptWrite(String suffix, Executable action) {
    BlobStore delegate = BlobStores.create(null);
    AtomicBoolean hasRun = new AtomicBoolean();
    blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().matches("writeAll|replaceAll")
                  && arguments[0].toString().endsWith(suffix)
                  && !hasRun.getAndSet(true)) {
                action.execute();
              }
              return method.invoke(delegate, arguments);
            });
  }

  @Test
  void doesNotAcknowledgeIfACopyStartsDuringTheRenewal() throws IOException {
    AtomicReference<WarehouseOwnership> copy = new AtomicReference<>();
    interceptWrite(
        ".generation",
        () -> {
          nowNanos += TakeoverDelay.DELAY.toNanos();
          requireNonNull(copy.get()).claimWarehouse(() -> false);
        });
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    copy.set(createCopy());
    assertDelayed(requireNonNull(copy.get()));
    long logIndex = commitChange();
    CompletableFuture<?> confirmation =
        CompletableFuture.runAsync(() -> original.getLease().confirmCommit(logIndex));
    Polling.waitUntil(original.getLease()::isRenewalRequested);

    // Both logs now record the same generation, so only the intent reveals the copy.
    assertThatThrownBy(original::renewClaim).hasMessageContaining(".takeover");
    assertThatThrownBy(original::renewClaim).hasMessageContaining(".takeover");
    requireNonNull(copy.get()).renewClaim();
    assertThatThrownBy(original::renewClaim).hasMessageContaining("older copy");
    assertThatThrownBy(confirmation::join).hasMessageContaining("older copy");
  }

  @Test
  void removesTheIntentOfACopyThatHasCrashedDuringItsStart() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    Path intentFile = Files.createFile(directory.resolve("warehouse/_owner/crashed.takeover"));
    nowNanos += TakeoverDelay.DELAY.toNanos();
    assertThatThrownBy(original::renewClaim).hasMessageContaining(".takeover");

    renewRepeatedly(original);

    assertThat(intentFile).doesNotExist();
    assertThat(original.getLease().isValid()).isTrue();
  }

  @Test
  void keepsItsLeaseIfAnIntentCannotBeRemoved() throws IOException {
    BlobStore delegate = BlobStores.create(null);
    blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("deleteAll")) {
                throw new IOException("cannot delete " + arguments[0]);
              }
              return method.invoke(delegate, arguments);
            });
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    Files.createFile(directory.resolve("warehouse/_owner/crashed.takeover"));

    renewRepeatedly(original);

    assertThat(original.getLease().isValid()).isTrue();
  }

  @Test
  void stopsACopyThatResumesAfterTheRemovalOfItsIntent() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    interceptWrite(".claim", () -> renewRepeatedly(original));
    WarehouseOwnership copy = createCopy();
    assertDelayed(copy);
    nowNanos = TakeoverDelay.DELAY.toNanos();

    copy.claimWarehouse(() -> false);

    assertThat(original.getLease().isValid()).isTrue();
    assertThat(copy.getLease().isValid()).isFalse();
    assertThatThrownBy(copy::renewClaim).hasMessageContaining("older copy");
    original.renewClaim();
  }

  @Test
  void keepsTheIntentOfACopyThatHasStoredItsClaim() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    WarehouseOwnership copy = createCopy();
    assertDelayed(copy);
    nowNanos = TakeoverDelay.DELAY.toNanos();
    copy.claimWarehouse(() -> false);
    // The original has logged the copy's generation too, so only the intent reveals the copy.
    log.update(transaction ->
        transaction.put(
            WarehouseOwnership.GENERATIONS, "id", new WarehouseOwnership.Generation(3, true)));

    renewRepeatedly(original);

    assertThatThrownBy(original::renewClaim).hasMessageContaining(".takeover");
    copy.renewClaim();
  }

  /** Runs the periodic renewals of 3 minutes, which an intent may refuse. */
  private void renewRepeatedly(WarehouseOwnership master) {
    for (int i = 0; i < 18; i++) {
      nowNanos += TimeUnit.SECONDS.toNanos(10);
      try {
        master.renewClaim();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining(".takeover");
      }
    }
  }

  @Test
  void refusesACopyIfTheOriginalAcknowledgesBeforeItsIntentIsStored() throws IOException {
    try (WarehouseOwnership original = claimWarehouse(log, HOST, "original")) {
      interceptWrite(
          ".takeover",
          () -> {
            original.startRenewal(_ -> {});
            original.getLease().confirmCommit(commitChange());
          });
      WarehouseOwnership copy = createCopy();
      assertDelayed(copy);
      nowNanos = TakeoverDelay.DELAY.toNanos();

      assertThatThrownBy(() -> copy.claimWarehouse(() -> false)).hasMessageContaining("older copy");
      assertThat(directory.resolve("warehouse/_owner"))
          .isDirectoryNotContaining("glob:**.takeover");
    }
  }

  @Test
  void confirmsCommitsWhileSupersededGenerationsAreDeleted() throws Exception {
    BlobStore delegate = BlobStores.create(null);
    CompletableFuture<Boolean> deletionStart = new CompletableFuture<>();
    CompletableFuture<Boolean> deletionPermit = new CompletableFuture<>();
    blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("deleteAll")
                  && arguments[0].toString().contains(".generation")) {
                deletionStart.complete(true);
                deletionPermit.join();
              }
              return method.invoke(delegate, arguments);
            });
    try (WarehouseOwnership original = claimWarehouse(log, HOST, "original")) {
      Path supersededFile = Files.createFile(directory.resolve("warehouse/_owner/0.generation"));
      Files.createFile(directory.resolve("warehouse/_owner/1.generation"));
      original.startRenewal(_ -> {});
      deletionStart.get(1, TimeUnit.MINUTES);

      long logIndex = commitChange();
      CompletableFuture.runAsync(
              () -> original.getLease().confirmCommit(logIndex), Thread::startVirtualThread)
          .get(1, TimeUnit.MINUTES);

      deletionPermit.complete(true);
      Polling.waitUntil(() -> Files.notExists(supersededFile));
    }
  }

  @Test
  void acceptsATrustedLogThatLacksRenewals() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    MetadataLog survivor = copyLog();
    original.renewClaim();
    original.renewClaim();
    claimWarehouse(survivor, HOST, "original", MasterConfig.StartupMode.TRUST_LOCAL_LOG);
    claimWarehouse(survivor, HOST, "original");
    assertThatThrownBy(() -> claimWarehouse(log, HOST, "original"))
        .hasMessageContaining("older copy");
  }

  @Test
  void refusesAnEmptyWarehouseOfAClusterWithoutTablesUntilItIsMarked() throws IOException {
    WarehouseOwnership original = claimWarehouse(log, HOST, "original");
    original.renewClaim();
    LocalFiles.deleteRecursively(directory.resolve("warehouse"));
    original.renewClaim();
    assertThatThrownBy(() -> claimWarehouse(log, HOST, "original")).hasMessageContaining("mounted");

    Files.createFile(
        Files.createDirectories(directory.resolve("warehouse/_owner")).resolve("warehouse"));
    claimWarehouse(log, HOST, "original");
  }

  private WarehouseOwnership claimWarehouse(
      MetadataLog masterLog, String host, String dataDirectoryName) throws IOException {
    return claimWarehouse(masterLog, host, dataDirectoryName, MasterConfig.StartupMode.JOIN);
  }

  private WarehouseOwnership claimWarehouse(
      MetadataLog masterLog, String host, String dataDirectoryName, MasterConfig.StartupMode mode)
      throws IOException {
    WarehouseOwnership ownership = createOwnership(masterLog, host, dataDirectoryName, mode);
    ownership.claimWarehouse(() -> false);
    return ownership;
  }

  private WarehouseOwnership createOwnership(
      MetadataLog masterLog, String host, String dataDirectoryName, MasterConfig.StartupMode mode)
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
            mode,
            MasterConfig.AdmissionLimits.DEFAULT);
    return new WarehouseOwnership(config, masterLog, blobStore, () -> nowNanos);
  }
}
