package io.crossdock.metastore.backup;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.MasterRegistration;
import java.util.Map;
import java.util.UUID;

/**
 * The backups that one incarnation of a master has started, under a random id. A cluster that is
 * put back to an earlier copy repeats log indexes, incarnations and file names, but none of these
 * ids. So they tell whether a manifest belongs to the history of a log.
 */
record BackupSeries(MasterRegistration master, long backupCount) {
  static final Keyspace<BackupSeries> KEYSPACE =
      new Keyspace<>("backup_series", BackupSeries.class);

  static void recordBackup(MetadataTransaction transaction, MasterRegistration master) {
    Map.Entry<String, BackupSeries> series =
        transaction.list(KEYSPACE).entrySet().stream()
            .filter(entry -> entry.getValue().master.equals(master))
            .findAny()
            .orElse(Map.entry(UUID.randomUUID().toString(), new BackupSeries(master, 0)));
    transaction.put(
        KEYSPACE, series.getKey(), new BackupSeries(master, series.getValue().backupCount + 1));
  }

  /** Returns whether {@code view} has every backup that {@code manifest} records. */
  static boolean containsBackups(MetadataView view, BackupManifest manifest) {
    return manifest.decodeEntries(KEYSPACE).entrySet().stream()
        .allMatch(entry ->
            view.get(KEYSPACE, entry.getKey()).map(BackupSeries::backupCount).orElse(0L)
                >= entry.getValue().backupCount);
  }
}
