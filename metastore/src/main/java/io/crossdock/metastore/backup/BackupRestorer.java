package io.crossdock.metastore.backup;

import static com.google.common.base.Preconditions.checkState;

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
import io.crossdock.plan.SecretCipher;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.VersionRange;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a new cluster from a backup. The leader logs the chosen manifest, copies its files into the
 * warehouse and then commits all metadata in one entry. After a failure, the next leader repeats
 * the copy.
 */
public final class BackupRestorer {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupRestorer.class);
  private static final Keyspace<Restore> KEYSPACE = new Keyspace<>("restore", Restore.class);
  private static final String KEY = "restore";

  record Restore(String manifestLocation) {}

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
    if (!log.isLeader()) {
      return false;
    }
    if (!hasStarted) {
      checkCompatibility(BackupManifest.readFrom(blobStore, latest));
    }
    restoreManifest(
        log.updateAndGet(transaction -> {
          checkState(!hasCatalog(transaction), "another master has created the catalog");
          Restore restore = transaction.get(KEYSPACE, KEY).orElse(new Restore(latest));
          transaction.put(KEYSPACE, KEY, restore);
          return restore.manifestLocation();
        }),
        hasStarted);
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
    if (!VersionRange.SUPPORTED.containsVersion(manifest.clusterVersion())) {
      throw new IOException(
          "the backup has cluster version %d, but this master supports %s"
              .formatted(manifest.clusterVersion(), VersionRange.SUPPORTED));
    }
    SecretCipher cipher = new SecretCipher(config.nodeSecret());
    List<String> ciphertexts =
        manifest.keyspaces().stream()
            .filter(keyspace -> keyspace.name().equals(Secret.KEYSPACE.name()))
            .flatMap(keyspace -> keyspace.entries().stream())
            .map(entry -> RecordCodec.decode(entry.value(), Secret.class).ciphertext())
            .toList();
    if (!ciphertexts.stream().allMatch(cipher::canDecrypt)) {
      LOGGER.warn(
          "The backup has secrets under another node secret. Their streams wait until ALTER SECRET sets them again");
    }
  }

  private void restoreManifest(String manifestLocation, boolean isRepeated) throws IOException {
    BackupManifest manifest = BackupManifest.readFrom(blobStore, manifestLocation);
    LOGGER.info("Restoring {} with {} files", manifestLocation, manifest.files().size());
    if (isRepeated) {
      // The unfinished copies have rows, which no erasure would find.
      FileCopies.runConcurrently(
          manifest.files().stream()
              .map(file -> file.path().replaceFirst("/.*", ""))
              .distinct()
              .toList(),
          directory -> blobStore.abortUploads(config.resolveInWarehouse(directory)));
    }
    UnaryOperator<String> relocation =
        location ->
            BackupManifest.findPath(manifest.roots(), location)
                .map(path -> config.resolveInWarehouse(TableFileKind.getCopyName(path)))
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
    log.update(transaction -> {
      if (!hasCatalog(transaction)) {
        manifest
            .keyspaces()
            .forEach(keyspace -> restoreKeyspace(keyspace, relocation, transaction));
        resetAdminPassword(transaction);
      }
    });
    LOGGER.info("Restored {}", manifestLocation);
  }

  /** The admin of every new cluster starts with the configured password. */
  private void resetAdminPassword(MetadataTransaction transaction) {
    transaction
        .get(Role.KEYSPACE, config.adminUser())
        .filter(Role::isSuperuser)
        .ifPresent(admin ->
            transaction.put(
                Role.KEYSPACE,
                admin.name(),
                new Role(
                    admin.id(),
                    admin.name(),
                    true,
                    admin.canLogin(),
                    ScramVerifier.fromPassword(config.adminPassword()),
                    admin.groupNames())));
  }

  private static void restoreKeyspace(
      MetadataSnapshot.StoredKeyspace keyspace,
      UnaryOperator<String> relocation,
      MetadataTransaction transaction) {
    for (MetadataSnapshot.StoredEntry entry : keyspace.entries()) {
      if (keyspace.name().equals(MasterRegistration.KEYSPACE.name())) {
        // The new masters then adopt or abort what these owned, as after a crash.
        MasterRegistration master = RecordCodec.decode(entry.value(), MasterRegistration.class);
        transaction.put(
            MasterRegistration.KEYSPACE,
            entry.key(),
            new MasterRegistration(master.name(), master.incarnation(), false));
      } else if (keyspace.name().equals(Role.KEYSPACE.name())) {
        transaction.put(Role.KEYSPACE, entry.key(), Role.KEYSPACE.decoder().apply(entry.value()));
      } else {
        transaction.putEncoded(
            keyspace.name(),
            entry.key(),
            BackupManifest.hasLocations(keyspace)
                ? RecordCodec.replaceStrings(entry.value(), relocation)
                : entry.value());
      }
    }
  }

  private void restoreFile(
      String directory,
      BackupManifest.CopiedFile file,
      UnaryOperator<String> relocation,
      Map<String, Long> sizesByLocation)
      throws IOException {
    String target = config.resolveInWarehouse(TableFileKind.getCopyName(file.path()));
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
