package io.crossdock.execution.aggregate.collecting;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.execution.sort.SortRangeOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the boundaries that divide the rows of one group into sort ranges of about equal size.
 *
 * <p>The arguments are the range count, the text of {@link SortRangeOperator#formatOrder}, the
 * keys, and one value that distinguishes rows with equal keys. The sample is the rows with the
 * smallest distinct hashes, with their counts. It does not depend on the order or the division of
 * the input, so a rerun returns the same boundaries.
 */
public final class BoundaryAccumulator implements Accumulator {
  private static final int FIRST_KEY_INDEX = 2;
  private static final int SAMPLES_PER_RANGE = 16;
  private static final int MAX_SAMPLE_SIZE = 1 << 16;

  /** Any value is a valid boundary, so a long string is truncated. */
  private static final int MAX_STRING_BYTES = 128;

  private final int rangeCount;
  private final int sampleSize;
  private final String orderText;

  /** The keys and then the hash. */
  private final List<DataType> sampleTypes;

  private final VectorHasher hasher = new VectorHasher();
  private final LongVector hashes = new LongVector(DataType.BIGINT);
  private GroupTable sample;
  private long[] counts = new long[0];
  private long maxHash = Long.MAX_VALUE;

  public BoundaryAccumulator(List<Expression> arguments) {
    rangeCount = Math.toIntExact(requireNonNull(CallSite.findConstantInteger(arguments.get(0))));
    sampleSize = Math.min(SAMPLES_PER_RANGE * rangeCount, MAX_SAMPLE_SIZE);
    orderText = requireNonNull(CallSite.findConstantText(arguments.get(1)));
    sampleTypes = listSampleTypes(arguments.stream().map(Expression::type).toList());
    sample = new GroupTable(sampleTypes);
  }

  private static List<DataType> listKeyTypes(List<DataType> argumentTypes) {
    return argumentTypes.subList(FIRST_KEY_INDEX, argumentTypes.size() - 1);
  }

  private static List<DataType> listSampleTypes(List<DataType> argumentTypes) {
    return Stream.concat(listKeyTypes(argumentTypes).stream(), Stream.of(DataType.BIGINT)).toList();
  }

  /** Returns an array for each key, for the hashes and for the counts. */
  public static List<DataType> getStateTypes(List<DataType> argumentTypes) {
    return Stream.concat(listSampleTypes(argumentTypes).stream(), Stream.of(DataType.BIGINT))
        .map(DataType::ofArray)
        .toList();
  }

  public static DataType getResultType(List<DataType> argumentTypes) {
    List<DataType> types = listKeyTypes(argumentTypes);
    return DataType.ofArray(
        DataType.ofRow(
            IntStream.range(0, types.size())
                .mapToObj(i -> new DataType.Field("key" + i, types.get(i)))
                .toList()));
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > 1) {
      throw new IllegalArgumentException("sort boundaries require one group, not " + groupCount);
    }
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    List<ColumnVector> columns =
        new ArrayList<>(arguments.subList(FIRST_KEY_INDEX, arguments.size()));
    hashes.reset(rowCount);
    hasher.hashRows(columns, rowCount, hashes.getValues());
    columns.set(columns.size() - 1, hashes);
    addSamples(new RowBatch(columns, rowCount), null);
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      List<FlatVector> columns = new ArrayList<>();
      for (ColumnVector state : states) {
        ArrayVector copy = new ArrayVector(state.getType());
        copy.appendRow(state, row);
        columns.add(copy.getElements());
      }
      LongVector stateCounts = (LongVector) columns.removeLast();
      addSamples(new RowBatch(columns, stateCounts.getSize()), stateCounts.getValues());
    }
  }

  private void addSamples(RowBatch rows, long @Nullable [] rowCounts) {
    insertRows(rows, rowCounts);
    if (sample.getGroupCount() > 2 * sampleSize) {
      trimSample();
    }
  }

  /** Adds the rows whose hash is at most {@link #maxHash}. */
  private void insertRows(RowBatch rows, long @Nullable [] rowCounts) {
    long[] rowHashes = ((LongVector) rows.columns().getLast()).getValues();
    IntVector selection = new IntVector(DataType.INTEGER);
    for (int row = 0; row < rows.rowCount(); row++) {
      if (rowHashes[row] <= maxHash) {
        selection.appendInt(row);
      }
    }
    for (int offset = 0; offset < selection.getSize(); offset += RowBatch.MAX_ROW_COUNT) {
      int count = Math.min(RowBatch.MAX_ROW_COUNT, selection.getSize() - offset);
      RowBuffer selected = new RowBuffer(sampleTypes);
      selected.appendRows(rows, selection.getValues(), offset, count);
      selected.getBatch().columns().forEach(BoundaryAccumulator::truncateStrings);
      int[] ids = new int[count];
      sample.addRows(selected.getBatch().columns(), count, ids);
      if (counts.length < sample.getGroupCount()) {
        counts = Arrays.copyOf(counts, 2 * sample.getGroupCount());
      }
      for (int i = 0; i < count; i++) {
        counts[ids[i]] += rowCounts == null ? 1 : rowCounts[selection.getInt(offset + i)];
      }
    }
  }

  private static void truncateStrings(ColumnVector column) {
    if (column instanceof BytesVector strings && strings.getType().hasByteOrder()) {
      for (int row = 0; row < strings.getSize(); row++) {
        strings.getLengths()[row] = Math.min(strings.getLengths()[row], MAX_STRING_BYTES);
      }
    }
  }

  private void trimSample() {
    if (sample.getGroupCount() <= sampleSize) {
      return;
    }
    RowBatch rows = sample.getKeys().copy();
    long[] sorted =
        Arrays.copyOf(((LongVector) rows.columns().getLast()).getValues(), rows.rowCount());
    Arrays.sort(sorted);
    long[] rowCounts = counts;
    clear();
    maxHash = sorted[sampleSize - 1];
    insertRows(rows, rowCounts);
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    trimSample();
    int sampleCount = sample.getGroupCount();
    LongVector stateCounts = new LongVector(DataType.BIGINT);
    Arrays.stream(counts, 0, sampleCount).forEach(stateCounts::appendLong);
    List<ColumnVector> columns = new ArrayList<>(sample.getKeys().columns());
    columns.add(stateCounts);
    for (int i = 0; i < states.size(); i++) {
      ArrayVector state = (ArrayVector) states.get(i);
      state.clear();
      state.getElements().appendRange(columns.get(i), 0, sampleCount);
      state.appendView(0, sampleCount);
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    trimSample();
    RowBatch rows = sample.getKeys().copy();
    results.clear();
    RowVector boundaries = (RowVector) ((ArrayVector) results).getElements();
    double rowsPerRange = (double) Arrays.stream(counts).sum() / rangeCount;
    int[] sortedRows = SortRangeOperator.sortKeys(rows, orderText);
    int boundaryCount = 0;
    long precedingCount = 0;
    for (int i = 0; i < rows.rowCount(); i++) {
      int row = sortedRows[i];
      precedingCount += counts[row];
      // A frequent key is repeated, so that its range does not share a partition with many others.
      while (boundaryCount < rangeCount - 1
          && (double) precedingCount > rowsPerRange * (boundaryCount + 1)) {
        for (int key = 0; key < boundaries.getFields().size(); key++) {
          boundaries.getFields().get(key).appendRow(rows.getColumn(key), row);
        }
        boundaryCount++;
      }
    }
    boundaries.resize(boundaryCount);
    ((ArrayVector) results).appendView(0, boundaryCount);
  }

  @Override
  public void clear() {
    sample = new GroupTable(sampleTypes);
    counts = new long[0];
    maxHash = Long.MAX_VALUE;
  }

  @Override
  public long getRetainedBytes() {
    return sample.getRetainedBytes() + (long) counts.length * Long.BYTES;
  }
}
