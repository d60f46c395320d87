package io.crossdock.metastore.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.MoreExecutors;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.warehouse.ExportUpload;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.BlobWriter;
import io.crossdock.storage.FilePack;
import io.crossdock.storage.PackingBlobStore;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class GarbageCollectorTest {
  @TempDir Path directory;
  private final MetadataLog log = new InMemoryMetadataLog();
  private final SnapshotPins pins = new SnapshotPins(log);
  private final BlobStore blobStore = BlobStores.create(null);
  private final TableStore tables = new TableStore(blobStore);
  private final GarbageCollector collector =
      new GarbageCollector(
          log,
          blobStore,
          "/warehouse",
          tables,
          _ -> pins.getPinnedFiles(),
          MoreExecutors::newDirectExecutorService);

  @BeforeEach
  void registerMaster() {
    log.update(transaction ->
        transaction.put(
            MasterRegistration.KEYSPACE, "master", new MasterRegistration("master", 2, true)));
  }

  @Test
  void deletesAPinnedFileOnlyOnceTheClaimCoversTheRemovalOfItsPin() throws IOException {
    String version =
        tables.createTable(
            directory + "/table", List.of(TableColumn.of("id", DataType.BIGINT)), Map.of());
    log.update(transaction -> {
      transaction.put(DurablePin.KEYSPACE, "job", new DurablePin(List.of(version)));
      Garbage.addDirectory(transaction, directory + "/table");
    });
    AtomicLong claimedIndex = new AtomicLong(log.readSnapshot().getIndex());
    collector.setDeletionGuard(index -> index <= claimedIndex.get());
    collector.runRound();
    log.update(transaction -> transaction.remove(DurablePin.KEYSPACE, "job"));

    collector.runRound();
    assertThat(Path.of(version)).exists();
    claimedIndex.set(log.readSnapshot().getIndex());
    collector.runRound();
    assertThat(Path.of(version)).doesNotExist();
  }

  @Test
  void unpacksOnlyNeededFilesAndThenDeletesLaterGarbage() throws IOException {
    PackingBlobStore store = new PackingBlobStore(blobStore);
    String parent;
    try (FilePack pack = store.openPack(directory + "/packs/job-1/0")) {
      parent = pack.resolveDirectory(directory + "/table/data");
      store.writeAll(parent + "/live", new byte[] {1});
      store.writeAll(parent + "/replaced", new byte[] {2});
      store.writeAll(parent + "/large", new byte[1 << 20]);
      pack.commit();
    }
    log.update(transaction ->
        transaction.put(PackGroup.KEYSPACE, directory + "/packs/job-1", new PackGroup(List.of())));
    try (SnapshotPins.Pin _ = pins.acquirePin()) {
      log.update(transaction ->
          Garbage.addFiles(transaction, List.of(parent + "/replaced", parent + "/large")));
      IntStream.range(0, 2 * PackExpiry.RETAINED_ROUNDS).forEach(_ -> collector.runRound());
      assertThat(blobStore.list(parent))
          .extracting(BlobInfo::location)
          .containsExactly(parent + "/large");
      assertThat(new PackingBlobStore(blobStore).readAll(parent + "/replaced")).containsExactly(2);
    }

    IntStream.range(0, PackExpiry.BATCH_ROUNDS).forEach(_ -> collector.runRound());
    assertThat(blobStore.list(directory.toString()))
        .extracting(BlobInfo::location)
        .containsExactly(parent + "/large", parent + "/live");

    IntStream.range(0, 2).forEach(_ -> collector.runRound());
    assertThat(store.findInfo(parent + "/large")).isEmpty();
    assertThat(store.readAll(parent + "/live")).containsExactly(1);
    assertThat(log.readSnapshot().list(PackGroup.KEYSPACE)).isEmpty();
  }

  @Test
  void deletesFilesOutsidePacksBeforeTheUnpacking() throws IOException {
    Path erased = createFile("table/data/erased");
    Path dropped = createFile("dropped/a");
    log.update(transaction ->
        transaction.put(PackGroup.KEYSPACE, directory + "/packs/job-1", new PackGroup(List.of())));
    log.update(transaction -> {
      Garbage.addFiles(transaction, List.of(erased.toString()));
      Garbage.addDirectory(transaction, dropped.getParent().toString());
    });

    collector.runRound();
    assertThat(List.of(erased, dropped)).noneMatch(Files::exists);
  }

  @Test
  void unpacksTheReplacedFilesOfATableThatAnotherMasterPins() throws IOException {
    PackingBlobStore store = new PackingBlobStore(blobStore);
    List<String> files = new ArrayList<>();
    try (FilePack pack = store.openPack(directory + "/packs/job-1/0")) {
      for (String table : List.of("pinned", "other")) {
        files.add(pack.resolveDirectory(directory + "/" + table + "/data") + "/replaced");
        store.writeAll(files.getLast(), new byte[1]);
      }
      pack.commit();
    }
    log.update(transaction ->
        transaction.put(PackGroup.KEYSPACE, directory + "/packs/job-1", new PackGroup(List.of())));
    SnapshotPins.PinnedFiles pinned =
        new SnapshotPins.PinnedFiles(
            Long.MAX_VALUE, List.of(), Map.of("pinned", log.readSnapshot().getIndex()));
    log.update(transaction -> Garbage.addFiles(transaction, files));

    try (GarbageCollector leader =
        new GarbageCollector(
            log,
            blobStore,
            "/warehouse",
            tables,
            _ -> pinned,
            MoreExecutors::newDirectExecutorService)) {
      IntStream.range(0, 2 * PackExpiry.RETAINED_ROUNDS).forEach(_ -> leader.runRound());
    }
    assertThat(blobStore.list(directory.toString()))
        .extracting(BlobInfo::location)
        .containsExactly(files.getFirst());
  }

  @Test
  void releasesTheSnapshotOfARoleWithoutPrivilegesAfterATimeout() {
    AtomicLong nowNanos = new AtomicLong();
    SnapshotPins timedPins =
        new SnapshotPins(
            log,
            new Ticker() {
              @Override
              public long read() {
                return nowNanos.get();
              }
            });
    Role role = new Role("id", "reader", false, true, null, List.of());
    String version = "/table/metadata/version";
    log.update(transaction -> {
      transaction.put(Role.KEYSPACE, role.name(), role);
      transaction.put(
          Relations.KEYSPACE,
          "key",
          new Relation(
              "table", "public", "t", Relation.Kind.TABLE, "admin", "/table", version, null, null));
    });
    try (SnapshotPins.Pin _ = timedPins.acquirePin(role, true)) {
      log.update(transaction -> Garbage.addFiles(transaction, List.of(version)));
      assertThat(timedPins.getPinnedFiles().metadataLocations()).containsExactly(version);
      nowNanos.set(SnapshotPins.FIRST_GRANT_TIMEOUT.toNanos());
      assertThat(timedPins.getPinnedFiles())
          .isEqualTo(new SnapshotPins.PinnedFiles(log.readSnapshot().getIndex(), List.of()));
    }
  }

  @Test
  void freesSpaceWhileTheUnpackingFailsAndRepeatsTheDeletionAfterwards() throws IOException {
    Path droppedFile = createFile("dropped/a");
    PackingBlobStore store = new PackingBlobStore(blobStore);
    String liveFile;
    try (FilePack pack = store.openPack(directory + "/packs/job-1/0")) {
      liveFile = pack.resolveDirectory(directory + "/table/data") + "/live";
      store.writeAll(liveFile, new byte[] {1});
      store.writeAll(pack.resolveDirectory(directory + "/dropped/data") + "/b", new byte[] {2});
      pack.commit();
    }
    log.update(transaction ->
        transaction.put(PackGroup.KEYSPACE, directory + "/packs/job-1", new PackGroup(List.of())));
    log.update(transaction -> Garbage.addDirectory(transaction, directory + "/dropped"));
    BlobStore fullStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("writeAll") && Files.exists(droppedFile)) {
                throw new IOException("No space left on device");
              }
              return method.invoke(blobStore, arguments);
            });
    try (GarbageCollector fullCollector =
        new GarbageCollector(
            log,
            fullStore,
            "/warehouse",
            tables,
            _ -> pins.getPinnedFiles(),
            MoreExecutors::newDirectExecutorService)) {
      IntStream.range(0, 2 * PackExpiry.RETAINED_ROUNDS).forEach(_ -> fullCollector.runRound());
    }
    assertThat(blobStore.list(directory.toString()))
        .extracting(BlobInfo::location)
        .containsExactly(liveFile);
    assertThat(log.readSnapshot().list(Garbage.KEYSPACE)).isEmpty();
  }

  @Test
  void keepsFilesWhileAPinPrecedesTheirRemoval() throws IOException {
    Path file = createFile("table/a");
    try (SnapshotPins.Pin pin = pins.acquirePin()) {
      pin.narrowTo(List.of());
      pin.widen();
      log.update(transaction -> Garbage.addFiles(transaction, List.of(file.toString())));
      collector.runRound();
      assertThat(file).exists();
    }
    collector.runRound();
    assertThat(file).doesNotExist();
    assertThat(log.readSnapshot().list(Garbage.KEYSPACE)).isEmpty();
  }

  @Test
  void retriesDeniedDeletionsAtAConstantRateAndCatchesUpAfterwards() throws IOException {
    AtomicBoolean isDenied = new AtomicBoolean(true);
    AtomicInteger denialCount = new AtomicInteger();
    BlobStore restrictedStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, method, arguments) -> {
              if (isDenied.get()) {
                denialCount.incrementAndGet();
                throw new IOException("AccessDenied");
              }
              return method.invoke(blobStore, arguments);
            });
    GarbageCollector restricted =
        new GarbageCollector(
            log,
            restrictedStore,
            "/warehouse",
            tables,
            _ -> pins.getPinnedFiles(),
            MoreExecutors::newDirectExecutorService);
    for (int round = 0; round < 100; round++) {
      Path file = createFile("table/" + round);
      log.update(transaction -> Garbage.addFiles(transaction, List.of(file.toString())));
      restricted.runRound();
    }
    assertThat(denialCount).hasValueBetween(100, 200);

    isDenied.set(false);
    IntStream.range(0, 8).forEach(_ -> restricted.runRound());
    assertThat(log.readSnapshot().list(Garbage.KEYSPACE)).isEmpty();
  }

  @Test
  void keepsFilesOfRoleAfterRevocationUntilItIsDropped() throws IOException {
    Path file = createFile("table/a");
    Role role = new Role("id", "reader", false, true, null, List.of());
    log.update(transaction -> {
      transaction.put(Role.KEYSPACE, role.name(), role);
      transaction.put(
          Grants.KEYSPACE,
          Grants.DATABASE_KEY,
          new Grants(List.of(new Grants.Grant(role.name(), Privilege.TEMPORARY))));
    });
    try (SnapshotPins.Pin _ = pins.acquirePin(role, true)) {
      log.update(transaction -> transaction.remove(Grants.KEYSPACE, Grants.DATABASE_KEY));
      log.update(transaction -> Garbage.addFiles(transaction, List.of(file.toString())));
      collector.runRound();
      assertThat(file).exists();
      log.update(transaction -> transaction.remove(Role.KEYSPACE, role.name()));
      collector.runRound();
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void listsVersionsOfUnprivilegedTransactionBesideOlderPins() {
    Role role = new Role("id", "reader", false, true, null, List.of());
    // Pins are visited in hash order, so many make it likely that an older one is first.
    for (int i = 0; i < 100; i++) {
      pins.acquirePin();
    }
    log.update(transaction -> {
      transaction.put(Role.KEYSPACE, role.name(), role);
      transaction.put(
          Relations.KEYSPACE,
          "key",
          new Relation(
              "table",
              "public",
              "t",
              Relation.Kind.TABLE,
              "admin",
              "directory",
              "version",
              null,
              null,
              null,
              null));
    });
    try (SnapshotPins.Pin _ = pins.acquirePin(role, true)) {
      log.update(transaction -> Garbage.addFiles(transaction, List.of("version")));
      assertThat(pins.getPinnedFiles().metadataLocations()).containsExactly("version");
    }
  }

  @Test
  void pinsATableOnceTheRoleOfATransactionOwnsIt() {
    Role role = new Role("id", "reader", false, true, null, List.of());
    String version = "/warehouse/t/metadata/1.metadata.json";
    Relation table =
        new Relation(
            "table",
            "public",
            "t",
            Relation.Kind.TABLE,
            "admin",
            "/warehouse/t",
            version,
            null,
            null,
            null,
            null);
    log.update(transaction -> {
      ClusterVersion.raiseVersion(transaction);
      transaction.put(Role.KEYSPACE, role.name(), role);
      Relations.putRelation(transaction, table);
    });
    try (SnapshotPins.Pin _ = pins.acquirePin(role, true)) {
      log.update(transaction -> Garbage.addFiles(transaction, List.of("other")));
      assertThat(pins.getPinnedFiles().indexesByTable()).isEmpty();
      log.update(transaction -> Relations.changeOwner(transaction, table, role.name()));
      assertThat(pins.getPinnedFiles().indexesByTable())
          .containsOnlyKeys(TablePins.getKey(version));
    }
  }

  @Test
  void keepsTheFilesThatAFencedMasterStillPins() throws IOException {
    Path file = createFile("table/a");
    try (SnapshotPins.Pin _ = pins.acquirePin()) {
      log.update(transaction -> {
        transaction.put(
            MasterRegistration.KEYSPACE, "paused", new MasterRegistration("paused", 1, false));
        Garbage.addFiles(transaction, List.of(file.toString()));
      });
      new GarbageCollector(
              log,
              blobStore,
              "/warehouse",
              tables,
              name -> name.equals("paused") ? pins.getPinnedFiles() : SnapshotPins.PinnedFiles.NONE,
              MoreExecutors::newDirectExecutorService)
          .runRound();
      assertThat(file).exists();
    }
  }

  @Test
  void keepsOnlyTheFilesOfAVersionThatALocalOrDurablePinNames() throws IOException {
    Path read = createFile("table/data/read");
    Path later = createFile("table/data/later");
    Path other = createFile("other/a");
    Path root = directory.resolve("table");
    String version =
        tables.prepareCommit(
            tables.createTable(
                root.toString(), List.of(TableColumn.of("k", DataType.BIGINT)), Map.of()),
            TableChange.ofAppend(
                List.of(new WrittenFile(read.toString(), 1, 1, List.of(), List.of(), List.of()))));
    try (SnapshotPins.Pin pin = pins.acquirePin()) {
      pin.narrowTo(List.of(version));
      log.update(transaction -> {
        Garbage.addFiles(transaction, List.of(read.toString(), later.toString(), version));
        Garbage.addDirectory(transaction, root.toString());
        Garbage.addDirectory(transaction, other.getParent().toString());
      });
      collector.runRound();
      log.update(transaction ->
          transaction.put(DurablePin.KEYSPACE, "run", new DurablePin(List.of(version))));
    }
    collector.runRound();
    assertThat(List.of(read, Path.of(version))).allMatch(Files::exists);
    assertThat(List.of(later, other)).noneMatch(Files::exists);

    log.update(transaction -> transaction.remove(DurablePin.KEYSPACE, "run"));
    collector.runRound();
    assertThat(root).doesNotExist();
  }

  @Test
  void dropsOnlyTheTemporarySchemasOfEndedIncarnations() {
    for (TemporarySchema schema :
        List.of(
            new TemporarySchema("orphaned", "master", 1),
            new TemporarySchema("active", "master", 2))) {
      log.update(transaction -> {
        transaction.put(TemporarySchema.KEYSPACE, schema.name(), schema);
        schema.createIfMissing(transaction, "admin");
      });
    }
    collector.runRound();
    assertThat(log.readSnapshot().list(Relations.SCHEMAS)).containsOnlyKeys("active");
    assertThat(log.readSnapshot().list(TemporarySchema.KEYSPACE)).containsOnlyKeys("active");
  }

  @Test
  void abortsOnlyTheWritesOfEndedIncarnationsAndDeletesTheirLateFiles() throws IOException {
    Path orphaned = createFile("orphaned/a");
    Path active = createFile("active/a");
    log.update(transaction -> {
      transaction.put(
          WriteIntent.KEYSPACE,
          "orphaned",
          new WriteIntent(orphaned.getParent().toString(), "master", 1, null, null));
      transaction.put(
          WriteIntent.KEYSPACE,
          "active",
          new WriteIntent(active.getParent().toString(), "master", 2, null, null));
    });
    collector.runRound();
    assertThat(orphaned).doesNotExist();

    Path late = createFile("orphaned/b");
    IntStream.range(0, GarbageCollector.SECOND_DELETION_ROUNDS).forEach(_ -> collector.runRound());
    assertThat(late).doesNotExist();
    assertThat(active).exists();
    assertThat(log.readSnapshot().list(WriteIntent.KEYSPACE)).containsOnlyKeys("active");
  }

  @Test
  void deletesOnlyTheStrayFilesOfACommittedWrite() throws IOException {
    Path committed = createFile("write/a");
    Path stray = createFile("write/b");
    Path partial = createFile("write/.c.uncommitted");
    log.update(transaction ->
        new Garbage(List.of(), List.of(stray.getParent().toString()), List.of(committed.toString()))
            .addTo(transaction));
    collector.runRound();
    assertThat(committed).exists();
    assertThat(stray).doesNotExist();
    assertThat(partial).doesNotExist();
  }

  @Test
  void abortsOnlyTheExportOfAFailedMaster() throws IOException {
    String location = directory.resolve("export.csv").toString();
    try (BlobWriter _ = startExport(location, 1);
        BlobWriter running = startExport(location, 2)) {
      collector.runRound();
      running.commit();
      assertThat(blobStore.listTemporaryFiles(directory.toString())).isEmpty();
      assertThat(log.readSnapshot().list(ExportUpload.KEYSPACE)).hasSize(1);
    }
  }

  private BlobWriter startExport(String location, long masterIncarnation) throws IOException {
    BlobWriter writer = blobStore.createReplacingWriter(location);
    writer.setUploadListener(id ->
        log.update(transaction ->
            transaction.put(
                ExportUpload.KEYSPACE,
                id,
                new ExportUpload(location, id, "master", masterIncarnation))));
    return writer;
  }

  private Path createFile(String name) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.createFile(directory.resolve(name));
  }

  @Test
  void keepsTheFilesOfALeaseWhoseMasterHasFailed() throws IOException {
    Path file = createFile("table/a");
    new ReaderLeases(log, Duration.ofHours(1), Ticker.systemTicker())
        .acquireLease(directory + "/table/metadata/version");
    log.update(transaction -> Garbage.addFiles(transaction, List.of(file.toString())));
    new ReaderLeases(log, Duration.ZERO, Ticker.systemTicker()).releaseExpiredLeases();
    collector.runRound();
    assertThat(file).exists();
  }

  @Test
  void keepsFilesForTheWholeDurationOfEachReaderLease() throws IOException {
    AtomicLong nowNanos = new AtomicLong();
    ReaderLeases leases =
        new ReaderLeases(
            log,
            Duration.ofNanos(1600),
            new Ticker() {
              @Override
              public long read() {
                return nowNanos.get();
              }
            });
    Path file = createFile("table/a");
    leases.acquireLease(directory + "/table/metadata/version");
    nowNanos.set(99);
    leases.acquireLease(directory + "/table/metadata/version");
    log.update(transaction -> Garbage.addFiles(transaction, List.of(file.toString())));
    nowNanos.set(99 + 1600);
    leases.releaseExpiredLeases();
    collector.runRound();
    assertThat(file).exists();

    nowNanos.set(1700);
    leases.releaseExpiredLeases();
    collector.runRound();
    assertThat(file).doesNotExist();
  }

  @Test
  void keepsLongListsOutOfTheLog() throws IOException {
    Path stray = createFile("write/stray");
    Path committed = createFile("write/0");
    Path replaced = createFile("table/99999");
    Garbage garbage =
        new Garbage(
            IntStream.range(0, 100_000).mapToObj(index -> directory + "/table/" + index).toList(),
            List.of(directory + "/write"),
            IntStream.range(0, 100_000).mapToObj(index -> directory + "/write/" + index).toList());
    List<Garbage> entries = garbage.storeLongLists(blobStore, directory + "/lists");
    assertThat(entries.stream().mapToInt(entry -> RecordCodec.encode(entry).length).sum())
        .isLessThan(10_000);
    log.update(transaction -> entries.forEach(entry -> entry.addTo(transaction)));
    collector.runRound();
    assertThat(committed).exists();
    assertThat(List.of(stray, replaced)).noneMatch(Files::exists);

    Path late = createFile("write/late");
    IntStream.range(0, GarbageCollector.SECOND_DELETION_ROUNDS).forEach(_ -> collector.runRound());
    assertThat(List.of(late, directory.resolve("lists"))).noneMatch(Files::exists);
    assertThat(log.readSnapshot().list(Garbage.KEYSPACE)).isEmpty();
  }

  @Test
  @Timeout(60)
  void deletesFilesWhileTheDeletionOfADirectoryIsBlocked()
      throws IOException, InterruptedException {
    CountDownLatch blocked = new CountDownLatch(1);
    BlobStore slowStore =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("deleteDirectory")) {
                    blocked.countDown();
                    new CountDownLatch(1).await();
                  }
                  return method.invoke(blobStore, arguments);
                });
    try (GarbageCollector concurrent =
        new GarbageCollector(log, slowStore, "/warehouse", tables, _ -> pins.getPinnedFiles())) {
      log.update(transaction -> Garbage.addDirectory(transaction, directory + "/dropped"));
      concurrent.runRound();
      blocked.await();
      Path file = createFile("table/a");
      log.update(transaction -> Garbage.addFiles(transaction, List.of(file.toString())));
      while (log.readSnapshot().list(Garbage.KEYSPACE).size() > 1) {
        concurrent.runRound();
        Thread.sleep(1);
      }
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void deletesGarbageOfALargeTableThatShortQueriesPinInTurn() throws IOException {
    Path root = directory.resolve("table");
    String first =
        tables.prepareCommit(
            tables.createTable(
                root.toString(), List.of(TableColumn.of("k", DataType.BIGINT)), Map.of()),
            createAppend(root + "/old-", 3 * PinnedVersions.LISTED_FILES_PER_ROUND));
    String second = tables.prepareCommit(first, createAppend(root + "/new-", 1));
    Path file = createFile("table/replaced");
    log.update(transaction -> Garbage.addFiles(transaction, List.of(file.toString())));
    for (String version : List.of(first, second)) {
      assertThat(file).exists();
      try (SnapshotPins.Pin pin = pins.acquirePin()) {
        pin.narrowTo(List.of(version));
        collector.runRound();
      }
    }
    assertThat(file).doesNotExist();
  }

  private static TableChange createAppend(String pathPrefix, int fileCount) {
    return TableChange.ofAppend(
        IntStream.range(0, fileCount)
            .mapToObj(
                index -> new WrittenFile(pathPrefix + index, 1, 1, List.of(), List.of(), List.of()))
            .toList());
  }
}
