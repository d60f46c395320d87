package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;

/**
 * Keeps the files of a partition in few manifests. Iceberg merges manifests in commit order, so
 * late events and backfills give each of them a wide partition range, which prunes nothing.
 */
final class ManifestClustering {
  /** Above the count of small manifests that Iceberg leaves unmerged. Bounds one rewrite, too. */
  static final int MAX_OVERLAP_COUNT = 24;

  private record Range(Manifest manifest, Object first, Object last) {}

  private ManifestClustering() {}

  /** Returns {@code files} by partition, so that the manifests of one commit do not overlap. */
  static List<DataFile> sortFiles(TableMetadata metadata, List<DataFile> files) {
    List<DataFile> sorted = new ArrayList<>();
    files.stream()
        .collect(Collectors.groupingBy(DataFile::specId))
        .forEach((specId, group) -> {
          PartitionSpec spec = metadata.spec(specId);
          Comparator<DataFile> order = (_, _) -> 0;
          for (int index : listOrderedIndexes(spec)) {
            order =
                order.thenComparing(
                    file -> file.partition().get(index, Object.class), createOrder(spec, index));
          }
          group.stream().sorted(order).forEachOrdered(sorted::add);
        });
    return sorted;
  }

  /**
   * If {@link #MAX_OVERLAP_COUNT} manifests span one partition boundary, adds a snapshot that
   * replaces them with manifests of consecutive ranges.
   */
  static void clusterManifests(StagedTable staged) {
    List<Manifest> manifests = findOverlappingManifests(staged.toVersion());
    if (manifests.isEmpty()) {
      return;
    }
    List<DataFile> files =
        sortFiles(staged.current(), IcebergTable.streamDataFiles(manifests).toList());
    long sizeBytes = manifests.stream().mapToLong(manifest -> manifest.getFile().length()).sum();
    long targetBytes =
        staged.current().propertyAsLong(TableProperties.MANIFEST_TARGET_SIZE_BYTES, sizeBytes);
    long outputCount = Math.min(2L * manifests.size(), Math.ceilDiv(sizeBytes, targetBytes));
    Map<String, Long> outputIndexes = new HashMap<>();
    for (int i = 0; i < files.size(); i++) {
      outputIndexes.put(files.get(i).location(), i * outputCount / files.size());
    }
    Set<String> paths =
        manifests.stream().map(manifest -> manifest.getFile().path()).collect(Collectors.toSet());
    // At the target size, Iceberg would cut an output into parts that each span its whole range.
    setTargetSize(staged, Long.MAX_VALUE);
    SnapshotWriter.commitUpdate(
        staged
            .getTable()
            .rewriteManifests()
            .rewriteIf(manifest -> paths.contains(manifest.path()))
            .clusterBy(file -> requireNonNull(outputIndexes.get(file.location()))));
    setTargetSize(staged, targetBytes);
  }

  private static void setTargetSize(StagedTable staged, long sizeBytes) {
    staged.setProperties(
        Map.of(TableProperties.MANIFEST_TARGET_SIZE_BYTES, Long.toString(sizeBytes)));
  }

  private static List<Manifest> findOverlappingManifests(IcebergTable table) {
    PartitionSpec spec = table.getMetadata().spec();
    List<Integer> indexes = listOrderedIndexes(spec);
    if (indexes.isEmpty()) {
      return List.of();
    }
    int index = indexes.getFirst();
    Type type = spec.partitionType().fields().get(index).type();
    Comparator<Object> order = createOrder(spec, index);
    List<Range> ranges = new ArrayList<>();
    for (Manifest manifest : table.getDataManifests()) {
      ManifestFile file = manifest.getFile();
      // The manifests of a registered table can be too large to rewrite within a checkpoint.
      if (file.partitionSpecId() == spec.specId()
          && file.path().startsWith(table.getRootDirectory())
          && file.partitions() != null
          && file.partitions().get(index).lowerBound() != null) {
        ranges.add(
            new Range(
                manifest,
                Conversions.fromByteBuffer(type, file.partitions().get(index).lowerBound()),
                Conversions.fromByteBuffer(type, file.partitions().get(index).upperBound())));
      }
    }
    ranges.sort(Comparator.comparing(Range::first, order));
    PriorityQueue<Range> open = new PriorityQueue<>(Comparator.comparing(Range::last, order));
    for (Range range : ranges) {
      open.add(range);
      while (!open.isEmpty() && order.compare(open.element().last(), range.first()) <= 0) {
        open.remove();
      }
      if (open.size() == MAX_OVERLAP_COUNT) {
        return open.stream().map(Range::manifest).toList();
      }
    }
    return List.of();
  }

  private static List<Integer> listOrderedIndexes(PartitionSpec spec) {
    return IntStream.range(0, spec.fields().size())
        .filter(index -> {
          Type sourceType = spec.schema().findType(spec.fields().get(index).sourceId());
          return sourceType != null
              && PartitionBounds.isOrdered(spec.fields().get(index), sourceType);
        })
        .boxed()
        .toList();
  }

  private static Comparator<Object> createOrder(PartitionSpec spec, int index) {
    return Comparator.nullsFirst(
        Comparators.forType(spec.partitionType().fields().get(index).type().asPrimitiveType()));
  }
}
