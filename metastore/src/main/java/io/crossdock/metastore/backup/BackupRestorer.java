package io.crossdock.metastore.backup;

import static com.google.common.base.Preconditions.checkState;

import io.crossdock.catalog.FileLocations;
import io.crossdock.catalog.TableFileKind;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.metastore.catalog.Secret;
import io.crossdock.metastore.job.RestoreHold;
import io.crossdock.plan.SecretCipher;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.VersionRange;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a new cluster from a backup. The leader logs the chosen manifest, copies its files into the
 * warehouse and then commits the metadata, with the roles last. After a failure, the next leader
 * repeats both.
 */
public final class BackupRestorer {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupRestorer.class);
  private static final Keyspace<Restore> KEYSPACE = new Keyspace<>("restore", Restore.class);
  private static final String KEY = "restore";

  /** A whole catalog can exceed the limit of one metadata change. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The last entry has these keyspaces. The cluster starts once it has a role. */
  private static final Set<String> FINAL_KEYSPACES =
      Set.of(Role.KEYSPACE.name(), "cluster_version");

  record Restore(String manifestLocation) {}

  private interface EntryChange {
    void applyTo(
        MetadataTransaction transaction,
        MetadataSnapshot.StoredKeyspace keyspace,
        MetadataSnapshot.StoredEntry entry);
  }

  private final MasterConfig config;
  private final MetadataLog log;
  private final BlobStore blobStore;

  public BackupRestorer(MasterConfig config, MetadataLog log, BlobStore blobStore) {
    this.config = config;
    this.log = log;
    this.blobStore = blobStore;
  }

  /**
   * Returns false while this master must wait for a restore. Requires that it has claimed the
   * warehouse, and has not registered.
   *
   * @param location null if this master was started without a backup
   * @throws IOException if the backup cannot be restored
   */
  public boolean tryRestore(@Nullable String location) throws IOException {
    MetadataSnapshot snapshot = log.readSnapshot();
    boolean hasStarted = hasStarted(snapshot);
    if (hasCatalog(snapshot)) {
      if (location != null && !hasStarted) {
        throw new IOException(
            "this cluster already has a catalog; a restore needs empty data directories");
      }
      return true;
    } else if (location == null) {
      return !hasStarted;
    }
    String latest =
        BackupManifest.findLatest(blobStore, location)
            .orElseThrow(() -> new IOException(location + " has no complete backup"));
    if (FileLocations.isInside(
        config.resolveInWarehouse("_owner"), BackupManifest.getFileDirectory(latest))) {
      throw new IOException(
          "the warehouse must be outside " + BackupManifest.getFileDirectory(latest));
    }
    if (!log.isLeader()) {
      return false;
    }
    BackupManifest manifest = BackupManifest.readFrom(blobStore, latest);
    checkCompatibility(manifest);
    Optional<Restore> earlier = snapshot.get(KEYSPACE, KEY);
    Restore restore = new Restore(latest);
    if (earlier.isPresent()) {
      cleanUpAttempt(earlier.get(), restore);
    }
    log.update(transaction -> {
      checkState(!hasCatalog(transaction), "another master has created the catalog");
      checkState(
          transaction.get(KEYSPACE, KEY).equals(earlier), "another master has started a restore");
      transaction.put(KEYSPACE, KEY, restore);
    });
    restoreManifest(restore, manifest);
    return true;
  }

  /** Returns whether a restore has started, so that the cluster must not get an empty catalog. */
  public static boolean hasStarted(MetadataView view) {
    return view.get(KEYSPACE, KEY).isPresent();
  }

  private static boolean hasCatalog(MetadataView view) {
    return !view.list(Role.KEYSPACE).isEmpty();
  }

  private void checkCompatibility(BackupManifest manifest) throws IOException {
    if (manifest.clusterVersion() > VersionRange.SUPPORTED.maxVersion()) {
      throw new IOException(
          "the backup has cluster version %d, but this master supports %s"
              .formatted(manifest.clusterVersion(), VersionRange.SUPPORTED));
    }
    SecretCipher cipher = new SecretCipher(config.nodeSecret());
    if (!manifest.decodeEntries(Secret.KEYSPACE).values().stream()
        .allMatch(secret -> cipher.canDecrypt(secret.ciphertext()))) {
      LOGGER.warn(
          "The backup has secrets under another node secret. Their streams wait until ALTER SECRET sets them again");
    }
  }

  /** The files of an interrupted attempt have rows, which no erasure would find. */
  private void cleanUpAttempt(Restore earlier, Restore next) throws IOException {
    BackupManifest manifest = readEarlierManifest(earlier, next);
    FileCopies.runConcurrently(
        manifest.files().stream()
            .map(file -> file.path().replaceFirst("/.*", ""))
            .distinct()
            .toList(),
        directory -> blobStore.abortUploads(config.resolveInWarehouse(directory)));
    commitStep(earlier, RestoreHold::releaseAllHolds);
    if (earlier.equals(next)) {
      return;
    }
    commitInBatches(
        earlier,
        manifest,
        (transaction, keyspace, entry) -> transaction.removeEncoded(keyspace.name(), entry.key()));
    FileCopies.runConcurrently(
        manifest.files(),
        file -> {
          checkLeadership();
          blobStore.delete(getTarget(file.path()));
        });
  }

  private BackupManifest readEarlierManifest(Restore earlier, Restore next) throws IOException {
    String movedLocation =
        next.manifestLocation()
            .replaceFirst("[^/]*$", BackupManifest.getFileName(earlier.manifestLocation()));
    for (String location : List.of(earlier.manifestLocation(), movedLocation)) {
      if (blobStore.findInfo(location).isPresent()) {
        return BackupManifest.readFrom(blobStore, location);
      }
    }
    throw new IOException(
        "an interrupted restore used %s, which is missing; start with empty data directories and an unused warehouse"
            .formatted(earlier.manifestLocation()));
  }

  private String getTarget(String path) {
    return config.resolveInWarehouse(TableFileKind.getCopyName(path));
  }

  private void restoreManifest(Restore restore, BackupManifest manifest) throws IOException {
    String manifestLocation = restore.manifestLocation();
    LOGGER.info("Restoring {} with {} files", manifestLocation, manifest.files().size());
    UnaryOperator<String> relocation =
        location ->
            BackupManifest.findPath(manifest.roots(), location)
                .map(this::getTarget)
                .orElse(location);
    Map<String, Long> sizesByLocation = new ConcurrentHashMap<>();
    for (TableFileKind kind : TableFileKind.values()) {
      FileCopies.runConcurrently(
          manifest.files().stream().filter(file -> file.kind() == kind).toList(),
          file ->
              restoreFile(
                  BackupManifest.getFileDirectory(manifestLocation),
                  file,
                  relocation,
                  sizesByLocation));
    }
    EntryChange insertion =
        (transaction, keyspace, entry) ->
            transaction.putEncoded(
                keyspace.name(), entry.key(), convertValue(keyspace, entry, relocation));
    commitInBatches(restore, manifest, insertion);
    RestoreHold.listChanges(log.readSnapshot(), Instant.now())
        .forEach(change -> commitStep(restore, change));
    commitStep(
        restore,
        transaction ->
            manifest.keyspaces().stream()
                .filter(keyspace -> FINAL_KEYSPACES.contains(keyspace.name()))
                .forEach(keyspace ->
                    keyspace
                        .entries()
                        .forEach(entry -> insertion.applyTo(transaction, keyspace, entry))));
    LOGGER.info("Restored {}", manifestLocation);
  }

  /** Applies {@code change} to each entry of {@code manifest} outside the final keyspaces. */
  private void commitInBatches(Restore restore, BackupManifest manifest, EntryChange change) {
    List<Consumer<MetadataTransaction>> batch = new ArrayList<>();
    Consumer<MetadataTransaction> step =
        transaction -> batch.forEach(update -> update.accept(transaction));
    long batchBytes = 0;
    for (MetadataSnapshot.StoredKeyspace keyspace : manifest.keyspaces()) {
      if (FINAL_KEYSPACES.contains(keyspace.name())) {
        continue;
      }
      for (MetadataSnapshot.StoredEntry entry : keyspace.entries()) {
        long entryBytes = (long) entry.key().length() + entry.value().length;
        if (batchBytes + entryBytes > MAX_BATCH_BYTES) {
          commitStep(restore, step);
          batch.clear();
          batchBytes = 0;
        }
        batch.add(transaction -> change.applyTo(transaction, keyspace, entry));
        batchBytes += entryBytes;
      }
    }
    commitStep(restore, step);
  }

  private void commitStep(Restore restore, Consumer<MetadataTransaction> step) {
    log.update(transaction -> {
      // No job runs yet, and the guard cannot read encoded values.
      transaction.skipGuard();
      checkState(
          !hasCatalog(transaction) && transaction.get(KEYSPACE, KEY).equals(Optional.of(restore)),
          "another master has continued the restore");
      step.accept(transaction);
    });
  }

  private byte[] convertValue(
      MetadataSnapshot.StoredKeyspace keyspace,
      MetadataSnapshot.StoredEntry entry,
      UnaryOperator<String> relocation) {
    if (keyspace.name().equals(MasterRegistration.KEYSPACE.name())) {
      // The new masters then adopt or abort what these owned, as after a crash.
      MasterRegistration master = RecordCodec.decode(entry.value(), MasterRegistration.class);
      return RecordCodec.encode(new MasterRegistration(master.name(), master.incarnation(), false));
    } else if (keyspace.name().equals(Role.KEYSPACE.name())) {
      return RecordCodec.encode(resetAdminPassword(Role.KEYSPACE.decoder().apply(entry.value())));
    }
    return BackupManifest.hasLocations(keyspace)
        ? RecordCodec.replaceStrings(entry.value(), relocation)
        : entry.value();
  }

  /** The admin of every new cluster starts with the configured password. */
  private Role resetAdminPassword(Role role) {
    return role.name().equals(config.adminUser()) && role.isSuperuser()
        ? new Role(
            role.id(),
            role.name(),
            true,
            role.canLogin(),
            ScramVerifier.fromPassword(config.adminPassword()),
            role.groupNames())
        : role;
  }

  private void restoreFile(
      String directory,
      BackupManifest.CopiedFile file,
      UnaryOperator<String> relocation,
      Map<String, Long> sizesByLocation)
      throws IOException {
    String target = getTarget(file.path());
    boolean isPlan = BackupManifest.isStoredPlan(file.path());
    boolean hasLocations = isPlan || file.kind() != TableFileKind.DATA;
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (BlobWriter writer = blobStore.createWriter(target)) {
      FileCopies.transferFile(
          blobStore,
          directory,
          file.path(),
          file.kind(),
          hasLocations ? content : writer,
          this::checkLeadership,
          copied -> {
            if (!copied.equals(file)) {
              throw new IOException(
                  "%s is damaged: its size or checksum differs from the manifest's"
                      .formatted(directory + file.path()));
            }
            if (hasLocations) {
              writer.write(
                  isPlan
                      ? RecordCodec.replaceStrings(content.toByteArray(), relocation)
                      : file.kind()
                          .relocateContent(content.toByteArray(), relocation, sizesByLocation));
              sizesByLocation.put(target, writer.getPosition());
            }
            writer.commit();
          });
    }
  }

  private void checkLeadership() {
    checkState(
        log.isLeader(), "master %s has lost the leadership during the restore", config.name());
  }
}
