package io.crossdock.metastore.warehouse;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unfinished upload of a COPY TO. Other programs also write to its directory, so only its id
 * shows that it may be aborted.
 */
public record ExportUpload(
    String location, String uploadId, String masterName, long masterIncarnation) {
  public static final Keyspace<ExportUpload> KEYSPACE =
      new Keyspace<>("export_uploads", ExportUpload.class);
  private static final Logger LOGGER = LoggerFactory.getLogger(ExportUpload.class);

  /** Aborts the uploads of failed masters. The credentials may forbid that, so it is tried once. */
  public static void abortOrphanedUploads(MetadataLog log, BlobStore blobStore) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    snapshot
        .list(KEYSPACE)
        .forEach((key, upload) -> {
          if (!MasterRegistration.isCurrent(
              snapshot, upload.masterName, upload.masterIncarnation)) {
            try {
              blobStore.abortUpload(upload.location, upload.uploadId);
            } catch (IOException e) {
              LOGGER.warn(
                  "An unfinished upload of {} can remain: {}", upload.location, e.getMessage());
            }
            log.update(transaction -> transaction.remove(KEYSPACE, key));
          }
        });
  }
}
