package io.crossdock.catalog;

import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.TableProperties;

/**
 * The partitions of a table version, and the files that a compaction should rewrite. Reads every
 * manifest.
 */
public record TableLayout(IcebergTable table) {
  /**
   * Files merge automatically only within a factor of 8 in size, so that a row is rarely rewritten.
   */
  private static final int TIER_BITS = 3;

  /** So a compaction writes at most four rows for each deleted one. */
  private static final double MAX_SPARSE_LIVE_FRACTION = 0.8;

  /** {@code name} is Iceberg's path of the partition, such as {@code event_time_day=2026-03-15}. */
  public record Partition(int specId, String name, List<DataFileInfo> files) {}

  private record PartitionKey(int specId, List<ScalarValue> values) {}

  public List<Partition> listPartitions() {
    Map<PartitionKey, Partition> partitions = new LinkedHashMap<>();
    table
        .streamDataFiles()
        .forEachOrdered(file -> {
          DataFileInfo info = table.describeFile(file);
          partitions
              .computeIfAbsent(
                  new PartitionKey(file.specId(), info.partitionValues()),
                  _ ->
                      new Partition(
                          file.specId(),
                          table.getMetadata().spec(file.specId()).partitionToPath(file.partition()),
                          new ArrayList<>()))
              .files()
              .add(info);
        });
    return List.copyOf(partitions.values());
  }

  /**
   * Returns, by partition, the files that have an earlier partitioning or deleted rows, or are
   * among several small ones.
   */
  public List<List<DataFileInfo>> selectFiles(boolean selectsAll) {
    return listPartitions().stream()
        .map(partition -> {
          if (selectsAll || partition.specId() != table.getMetadata().defaultSpecId()) {
            return partition.files();
          }
          List<DataFileInfo> files =
              partition.files().stream()
                  .filter(file ->
                      file.deletionVector() != null || file.sizeBytes() < getTargetSizeBytes() / 2)
                  .toList();
          return files.size() == 1 && files.getFirst().deletionVector() == null
              ? List.<DataFileInfo>of()
              : files;
        })
        .filter(files -> !files.isEmpty())
        .toList();
  }

  /**
   * Returns the groups of at least {@code minFileCount} small files of similar size that the table
   * itself wrote into one partition.
   */
  public List<List<DataFileInfo>> selectSmallFiles(int minFileCount) {
    return listPartitions().stream()
        .flatMap(partition ->
            partition.files().stream()
                .filter(file ->
                    file.sizeBytes() < getTargetSizeBytes() / 64
                        && file.path().startsWith(table.getRootDirectory()))
                .collect(
                    Collectors.groupingBy(
                        file -> Long.numberOfLeadingZeros(file.sizeBytes()) / TIER_BITS))
                .values()
                .stream())
        // One write has one directory. Rewriting its files alone would give as many files again.
        .filter(files ->
            files.size() >= minFileCount
                && files.stream()
                        .map(file -> file.path().substring(0, file.path().lastIndexOf('/')))
                        .distinct()
                        .count()
                    > 1)
        .toList();
  }

  /** Returns, by partition, the files of which a large fraction is deleted. */
  public List<List<DataFileInfo>> selectSparseFiles() {
    return groupByPartition(
        table.listFilesWithDeletedRows().stream()
            .filter(file -> file.countLiveRows() <= MAX_SPARSE_LIVE_FRACTION * file.rowCount())
            .toList());
  }

  public static List<List<DataFileInfo>> groupByPartition(List<DataFileInfo> files) {
    return List.copyOf(
        files.stream().collect(Collectors.groupingBy(DataFileInfo::partitionValues)).values());
  }

  private long getTargetSizeBytes() {
    return table
        .getMetadata()
        .propertyAsLong(
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES, WriteTarget.DEFAULT_FILE_SIZE_BYTES);
  }
}
