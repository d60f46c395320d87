package io.crossdock.catalog;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.pruning.StatisticsFilter.EqualityConstraint;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.FileBuckets;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Finds the data files in which the filter of a scan can match a row. Partition ranges and cached
 * column summaries exclude manifests unread; column bounds and {@code bucket} partitions then
 * exclude files. Not thread-safe.
 */
final class FileSelector {

  private record BucketFilter(int partitionIndex, Set<Object> buckets) {}

  private final IcebergTable table;
  private final @Nullable Expression filter;
  private final Map<Column, NestedField> fields = new HashMap<>();
  private final Map<Integer, List<BucketFilter>> bucketFiltersBySpec = new HashMap<>();

  FileSelector(IcebergTable table, PlanNode.TableScan scan) {
    this.table = table;
    this.filter = scan.filter();
    for (PlanNode.ScanColumn column : scan.columns()) {
      NestedField field = table.getMetadata().schema().findField(column.source().fieldId());
      if (field != null && field.type().isPrimitiveType()) {
        fields.put(column.column(), field);
      }
    }
  }

  List<DataFile> selectFiles() {
    List<DataFile> selected = new ArrayList<>();
    visitFiles(List.of(), (entries, index) -> selected.add(entries.dataFiles().get(index)));
    return selected;
  }

  /** Returns null unless {@code key} is a stored integer, date or timestamp column. */
  @Nullable NestedField findIntegerField(Column key) {
    TypeKind kind = key.type().kind();
    return key.type().isInteger()
            || kind == TypeKind.DATE
            || kind == TypeKind.TIMESTAMP
            || kind == TypeKind.TIMESTAMPTZ
        ? fields.get(key)
        : null;
  }

  /** See {@link io.crossdock.plan.ScanPlanner#listKeyBounds}. */
  List<KeyBounds> listKeyBounds(Column key) {
    NestedField field = findIntegerField(key);
    if (field == null) {
      return List.of();
    }
    List<KeyBounds> result = new ArrayList<>();
    List<DataFile> unboundedFiles = new ArrayList<>();
    visitFiles(
        List.of(field),
        (entries, index) -> {
          DataFile file = entries.dataFiles().get(index);
          if (file.recordCount() == 0) {
            return;
          }
          ColumnBounds bounds = entries.getBounds(field, index);
          if (!(bounds.mayHaveNulls() && field.isOptional())
              && bounds.min() instanceof LongValue(long minimum)
              && bounds.max() instanceof LongValue(long maximum)) {
            result.add(new KeyBounds(file.location(), file.recordCount(), minimum, maximum));
          } else {
            unboundedFiles.add(file);
          }
        });
    return unboundedFiles.isEmpty() ? result : List.of();
  }

  /** See {@link io.crossdock.plan.ScanPlanner#findFileBuckets}. */
  @Nullable FileBuckets findFileBuckets(Column key) {
    NestedField field = fields.get(key);
    if (field == null
        || !key.hasExactEquality()
        || table.getMetadata().spec().fields().stream()
            .allMatch(partitionField -> getBucketCount(partitionField, field) == 0)) {
      return null;
    }
    int commonCount = 0;
    List<KeyBounds> files = new ArrayList<>();
    for (DataFile file : selectFiles()) {
      List<PartitionField> partitionFields = table.getMetadata().spec(file.specId()).fields();
      int index =
          Iterables.indexOf(
              partitionFields, partitionField -> getBucketCount(partitionField, field) > 0);
      if (index < 0) {
        return null;
      }
      commonCount = IntMath.gcd(commonCount, getBucketCount(partitionFields.get(index), field));
      int bucket = Objects.requireNonNullElse(file.partition().get(index, Integer.class), 0);
      files.add(new KeyBounds(file.location(), file.recordCount(), bucket, bucket));
    }
    return files.isEmpty() ? null : new FileBuckets(commonCount, files);
  }

  /**
   * Returns 0 unless {@code partitionField} is a bucket of {@code source}. Iceberg has the count
   * only in the transform's name.
   */
  static int getBucketCount(PartitionField partitionField, NestedField source) {
    Matcher name = TableOptions.TRANSFORM_NAME.matcher(partitionField.transform().toString());
    return partitionField.sourceId() == source.fieldId()
            && name.matches()
            && name.group(1).equals("bucket")
        ? Integer.parseInt(name.group(2))
        : 0;
  }

  /**
   * Passes the index of each selected file, in entries that have the bounds of {@code extraFields}.
   */
  private void visitFiles(List<NestedField> extraFields, ObjIntConsumer<ManifestEntries> visitor) {
    List<Manifest> candidates = listCandidates();
    Iterator<Manifest> manifests = candidates.iterator();
    Manifest.streamEntries(candidates, listLoadedFields(extraFields))
        .forEachOrdered(entries ->
            matchFiles(manifests.next(), entries).stream()
                .forEach(index -> visitor.accept(entries, index)));
  }

  /** Returns {@code extraFields}, and those whose bounds {@link #matchFiles} needs. */
  Set<NestedField> listLoadedFields(List<NestedField> extraFields) {
    Set<NestedField> loadedFields = new HashSet<>(extraFields);
    loadedFields.addAll(listFields(filter));
    return loadedFields;
  }

  private List<NestedField> listFields(@Nullable Expression predicate) {
    return Expressions.findColumns(predicate).stream()
        .map(fields::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the manifests that cannot be excluded unread. */
  List<Manifest> listCandidates() {
    return table.getDataManifests().stream()
        .filter(manifest ->
            evaluatePredicate(filter, manifest::getPartitionBounds) != StatisticsFilter.Match.NONE
                && evaluatePredicate(filter, manifest::getKnownBounds)
                    != StatisticsFilter.Match.NONE)
        .toList();
  }

  /** Returns whether every row of the manifest's files is known to pass the filter. */
  boolean matchesAllRows(Manifest manifest) {
    return evaluatePredicate(filter, manifest::getKnownBounds) == StatisticsFilter.Match.ALL;
  }

  /** Returns whether every row of one file is known to pass the filter. */
  boolean matchesAllRows(ManifestEntries entries, int fileIndex) {
    return evaluatePredicate(filter, field -> entries.getBounds(field, fileIndex))
        == StatisticsFilter.Match.ALL;
  }

  /** Returns the indexes of the selected files. */
  BitSet matchFiles(Manifest manifest, ManifestEntries entries) {
    BitSet selected = new BitSet();
    selected.set(0, entries.dataFiles().size());
    if (matchesAllRows(manifest)) {
      return selected;
    }
    for (Expression conjunct : Expressions.splitConjuncts(filter)) {
      if (canExcludeFile(conjunct, manifest, entries)) {
        retainFiles(
            selected,
            index ->
                evaluatePredicate(conjunct, field -> entries.getBounds(field, index))
                    != StatisticsFilter.Match.NONE);
      }
    }
    List<BucketFilter> bucketFilters =
        bucketFiltersBySpec.computeIfAbsent(manifest.getSpec().specId(), this::createBucketFilters);
    for (BucketFilter bucketFilter : bucketFilters) {
      retainFiles(
          selected,
          index ->
              bucketFilter
                  .buckets()
                  .contains(
                      entries
                          .dataFiles()
                          .get(index)
                          .partition()
                          .get(bucketFilter.partitionIndex(), Object.class)));
    }
    return selected;
  }

  private static void retainFiles(BitSet selected, IntPredicate isRetained) {
    for (int index = selected.nextSetBit(0); index >= 0; index = selected.nextSetBit(index + 1)) {
      selected.set(index, isRetained.test(index));
    }
  }

  /**
   * A conjunct that can match within the bounds that all files share excludes none. That is usual
   * for a column by which the table is not ordered, and saves an evaluation per file.
   */
  private boolean canExcludeFile(Expression conjunct, Manifest manifest, ManifestEntries entries) {
    if (evaluatePredicate(conjunct, manifest::getKnownBounds) == StatisticsFilter.Match.ALL) {
      return false;
    }
    return listFields(conjunct).stream()
            .anyMatch(field -> entries.findCommonBounds(field).isEmpty())
        || evaluatePredicate(conjunct, field -> entries.findCommonBounds(field).orElseThrow())
            == StatisticsFilter.Match.NONE;
  }

  private StatisticsFilter.Match evaluatePredicate(
      @Nullable Expression predicate, Function<NestedField, ColumnBounds> fieldBounds) {
    return predicate == null
        ? StatisticsFilter.Match.ALL
        : StatisticsFilter.evaluatePredicate(
            predicate,
            column -> {
              NestedField field = fields.get(column);
              return field == null
                  ? ColumnBounds.UNKNOWN
                  : fieldBounds.apply(field).convertFromStored(column.type());
            });
  }

  private List<BucketFilter> createBucketFilters(int specId) {
    List<PartitionField> partitionFields = table.getMetadata().spec(specId).fields();
    List<BucketFilter> bucketFilters = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter)) {
      EqualityConstraint constraint = StatisticsFilter.findEqualityConstraint(conjunct);
      NestedField field = constraint == null ? null : fields.get(constraint.column());
      for (int i = 0; constraint != null && field != null && i < partitionFields.size(); i++) {
        PartitionField partitionField = partitionFields.get(i);
        if (getBucketCount(partitionField, field) > 0) {
          bucketFilters.add(
              new BucketFilter(
                  i, computeBuckets(partitionField.transform(), field.type(), constraint)));
        }
      }
    }
    return bucketFilters;
  }

  private static Set<Object> computeBuckets(
      Transform<?, ?> transform, Type type, EqualityConstraint constraint) {
    return constraint.values().stream()
        .map(value ->
            IcebergTypes.applyTransform(transform, type, IcebergTypes.toIcebergValue(type, value)))
        .collect(Collectors.toSet());
  }
}
