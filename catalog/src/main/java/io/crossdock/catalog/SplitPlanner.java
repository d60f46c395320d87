package io.crossdock.catalog;

import com.google.common.collect.Sets;
import io.crossdock.parquet.pruning.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.pruning.StatisticsFilter.EqualityConstraint;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Plans one scan of an Iceberg table. Column bounds prune manifests and files; they imply the
 * pruning of every partition transform except {@code bucket}, which is checked separately.
 */
final class SplitPlanner {
  /**
   * A split is one row group, or several of a file if the scan would have more splits than this.
   */
  private static final int TARGET_SPLIT_COUNT = 1 << 15;

  private record BucketFilter(int partitionIndex, Set<Object> buckets) {}

  private final IcebergTable table;
  private final @Nullable Expression filter;
  private final Map<Column, NestedField> fields = new HashMap<>();
  private final Map<Integer, List<BucketFilter>> bucketFiltersBySpec = new HashMap<>();

  SplitPlanner(IcebergTable table, PlanNode.TableScan scan) {
    this.table = table;
    this.filter = scan.filter();
    for (PlanNode.ScanColumn column : scan.columns()) {
      NestedField field = table.getMetadata().schema().findField(column.source().fieldId());
      if (field != null && field.type().isPrimitiveType()) {
        fields.put(column.column(), field);
      }
    }
  }

  List<Split> planSplits() {
    List<DataFile> files = selectFiles();
    long rowGroupCount = files.stream().mapToLong(file -> getSplitOffsets(file).size()).sum();
    int rowGroupsPerSplit = (int) Math.ceilDiv(rowGroupCount, TARGET_SPLIT_COUNT);
    List<Split> splits = new ArrayList<>();
    for (DataFile file : files) {
      if (file.format() != FileFormat.PARQUET) {
        throw QueryException.createUnsupported("Iceberg data files in the format " + file.format());
      }
      DeletionVectorLocation vector = table.findDeletionVectorLocation(file);
      long liveRowCount = file.recordCount() - (vector == null ? 0 : vector.deletedRowCount());
      List<Long> offsets = getSplitOffsets(file);
      long sizeBytes = file.fileSizeInBytes();
      long cacheVersion = table.getCacheVersion(file);
      FileProjection projection = table.findProjection(file);
      for (int i = 0; i < offsets.size() && liveRowCount > 0; i += rowGroupsPerSplit) {
        long start = i == 0 ? 0 : offsets.get(i);
        long end =
            i + rowGroupsPerSplit < offsets.size() ? offsets.get(i + rowGroupsPerSplit) : sizeBytes;
        long rowCount = (long) Math.ceil((double) liveRowCount * (end - start) / sizeBytes);
        splits.add(
            new Split.File(
                new FileSplit(
                    file.location(),
                    sizeBytes,
                    cacheVersion,
                    start,
                    end,
                    rowCount,
                    vector,
                    projection,
                    file.firstRowId(),
                    file.dataSequenceNumber())));
      }
    }
    return splits;
  }

  /** See {@link io.crossdock.plan.ScanPlanner#listKeyBounds}. */
  List<KeyBounds> listKeyBounds(Column key) {
    NestedField field = fields.get(key);
    TypeKind kind = key.type().kind();
    if (field == null
        || !(key.type().isInteger()
            || kind == TypeKind.DATE
            || kind == TypeKind.TIMESTAMP
            || kind == TypeKind.TIMESTAMPTZ)) {
      return List.of();
    }
    Set<DataFile> selected = Sets.newIdentityHashSet();
    selected.addAll(selectFiles());
    List<KeyBounds> result = new ArrayList<>();
    for (ManifestContents manifest : table.getManifests()) {
      List<DataFile> files = manifest.getDataFiles();
      for (int i = 0; i < files.size(); i++) {
        DataFile file = files.get(i);
        if (!selected.contains(file) || file.recordCount() == 0) {
          continue;
        }
        ColumnBounds bounds = manifest.getSummary(field).fileBounds().get(i);
        if ((bounds.mayHaveNulls() && field.isOptional())
            || !(bounds.min() instanceof LongValue(long minimum))
            || !(bounds.max() instanceof LongValue(long maximum))) {
          return List.of();
        }
        result.add(new KeyBounds(file.location(), file.recordCount(), minimum, maximum));
      }
    }
    return result;
  }

  private static List<Long> getSplitOffsets(DataFile file) {
    List<Long> offsets = file.splitOffsets();
    return offsets == null || offsets.isEmpty() ? List.of(0L) : offsets;
  }

  private List<DataFile> selectFiles() {
    List<DataFile> selected = new ArrayList<>();
    for (ManifestContents manifest : table.getManifests()) {
      List<DataFile> files = manifest.getDataFiles();
      StatisticsFilter.Match match = evaluateFilter(field -> manifest.getSummary(field).bounds());
      if (match == StatisticsFilter.Match.ALL) {
        selected.addAll(files);
      } else if (match == StatisticsFilter.Match.SOME) {
        for (int i = 0; i < files.size(); i++) {
          int fileIndex = i;
          if (evaluateFilter(field -> manifest.getSummary(field).fileBounds().get(fileIndex))
                  != StatisticsFilter.Match.NONE
              && matchesBuckets(files.get(i))) {
            selected.add(files.get(i));
          }
        }
      }
    }
    return selected;
  }

  private StatisticsFilter.Match evaluateFilter(Function<NestedField, ColumnBounds> fieldBounds) {
    return filter == null
        ? StatisticsFilter.Match.ALL
        : StatisticsFilter.evaluatePredicate(
            filter,
            column -> {
              NestedField field = fields.get(column);
              return field == null
                  ? ColumnBounds.UNKNOWN
                  : fieldBounds.apply(field).convertFromStored(column.type());
            });
  }

  private boolean matchesBuckets(DataFile file) {
    for (BucketFilter bucketFilter :
        bucketFiltersBySpec.computeIfAbsent(file.specId(), this::createBucketFilters)) {
      if (!bucketFilter
          .buckets()
          .contains(file.partition().get(bucketFilter.partitionIndex(), Object.class))) {
        return false;
      }
    }
    return true;
  }

  private List<BucketFilter> createBucketFilters(int specId) {
    List<PartitionField> partitionFields = table.getMetadata().spec(specId).fields();
    List<BucketFilter> bucketFilters = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter)) {
      EqualityConstraint constraint = StatisticsFilter.findEqualityConstraint(conjunct);
      NestedField field = constraint == null ? null : fields.get(constraint.column());
      for (int i = 0; constraint != null && field != null && i < partitionFields.size(); i++) {
        PartitionField partitionField = partitionFields.get(i);
        if (partitionField.sourceId() == field.fieldId()
            && partitionField.transform().toString().startsWith("bucket")) {
          bucketFilters.add(
              new BucketFilter(
                  i, computeBuckets(partitionField.transform(), field.type(), constraint)));
        }
      }
    }
    return bucketFilters;
  }

  @SuppressWarnings("unchecked") // The values are converted to the transform's source type.
  private static Set<Object> computeBuckets(
      Transform<?, ?> transform, Type type, EqualityConstraint constraint) {
    Function<Object, ?> function = ((Transform<Object, ?>) transform).bind(type);
    Set<Object> buckets = new HashSet<>();
    constraint
        .values()
        .forEach(value -> buckets.add(function.apply(IcebergTypes.toIcebergValue(type, value))));
    return buckets;
  }
}
