package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteManifests;

/**
 * The footer checksums that the files of a registered table had at its registration. Like the
 * fingerprint of an added file, each is stored as the size of a column that no table has.
 */
final class RegisteredChecksums {
  private static final int CHECKSUM_ID = AdoptedFileVersions.FOOTER_CHECKSUM_ID + 1;

  private RegisteredChecksums() {}

  /** Returns false if the entry has no checksum. {@code file} has all metrics of its entry. */
  static boolean contradictsFooter(DataFile file, ParquetFooter footer) {
    Long checksum = file.columnSizes() == null ? null : file.columnSizes().get(CHECKSUM_ID);
    return checksum != null && checksum != footer.checksum();
  }

  /** Adds a snapshot whose data manifests have the checksums. */
  static void recordChecksums(StagedTable staged, BlobStore blobStore) {
    // The library lists the newest manifest first.
    List<Manifest> manifests = staged.toVersion().getDataManifests().reversed();
    if (manifests.isEmpty()) {
      return;
    }
    RewriteManifests rewrite = staged.getTable().rewriteManifests();
    for (Manifest manifest : manifests) {
      List<DataFile> files = new ArrayList<>();
      manifest.visitCompleteFiles(file -> files.add(file.copy()));
      if (!files.isEmpty()) {
        rewrite.deleteManifest(manifest.getFile());
        rewrite.addManifest(writeManifest(staged, manifest.getSpec(), files, blobStore));
      }
    }
    SnapshotWriter.commitUpdate(rewrite);
  }

  private static ManifestFile writeManifest(
      StagedTable staged, PartitionSpec spec, List<DataFile> files, BlobStore blobStore) {
    List<DataFile> copies =
        ConcurrentCalls.mapAll(files, file -> addChecksum(spec, file, blobStore));
    ManifestWriter<DataFile> writer =
        ManifestFiles.write(
            staged.current().formatVersion(),
            spec,
            staged.io().newOutputFile(staged.metadataFileLocation(UUID.randomUUID() + "-m0.avro")),
            null);
    try (writer) {
      for (int index = 0; index < files.size(); index++) {
        writer.existing(
            copies.get(index),
            staged.current().currentSnapshot().snapshotId(),
            files.get(index).dataSequenceNumber(),
            files.get(index).fileSequenceNumber());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return writer.toManifestFile();
  }

  private static DataFile addChecksum(PartitionSpec spec, DataFile file, BlobStore blobStore) {
    Map<Integer, Long> columnSizes =
        new HashMap<>(Objects.requireNonNullElse(file.columnSizes(), Map.of()));
    try {
      // The table can be a registered one, whose file has changed since.
      columnSizes.putIfAbsent(
          CHECKSUM_ID,
          ParquetFooter.readFooter(blobStore, file.location(), file.fileSizeInBytes()).checksum());
    } catch (QueryException failure) {
      // A missing or damaged file fails only the scans that select it.
      if (failure.getSqlState() != SqlState.UNDEFINED_FILE
          && failure.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw failure;
      }
    }
    return DataFiles.builder(spec)
        .copy(file)
        .withMetrics(
            new Metrics(
                file.recordCount(),
                columnSizes,
                file.valueCounts(),
                file.nullValueCounts(),
                file.nanValueCounts(),
                file.lowerBounds(),
                file.upperBounds()))
        .withFirstRowId(file.firstRowId())
        .build();
  }
}
