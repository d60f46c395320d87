package io.crossdock.connectors.bucket;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.bucket.BucketPruner.PlannedBlock;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and filters the blocks of buckets for one table scan, with the same buffers. Not
 * thread-safe.
 */
final class BlockReader {
  /**
   * How a bucket stores the scan's columns.
   *
   * @param storedIndexes for each scan column, the index of its extents
   * @param runColumnIndex the scan column that is stored as indexes into {@code runValues}, or -1
   */
  record Layout(int[] storedIndexes, int runColumnIndex, @Nullable FlatVector runValues) {}

  /** A compiled predicate, and the scan columns of its input. */
  private record BlockFilter(RowFilter filter, int[] columnIndexes) {}

  final List<Column> columns;
  final List<Expression> conjuncts;
  private final int[] outputIndexes;
  private final EvaluationContext context;
  private final List<ChunkDecoder> decoders;
  private final ChunkDecoder runDecoder = new ChunkDecoder(DataType.INTEGER);
  private final List<DictionaryVector> runVectors;
  private final Map<BitSet, BlockFilter> filtersByConjuncts = new HashMap<>();
  private final RowSelector selector;
  private final int[] selection = new int[RowBatch.MAX_ROW_COUNT];
  private final @Nullable ColumnVector[] vectors;

  BlockReader(PlanNode.TableScan scan, EvaluationContext context) {
    this.context = context;
    columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
    conjuncts = Expressions.splitConjuncts(scan.filter());
    outputIndexes = scan.outputs().stream().mapToInt(columns::indexOf).toArray();
    decoders = columns.stream().map(column -> new ChunkDecoder(column.type())).toList();
    runVectors = columns.stream().map(column -> new DictionaryVector(column.type())).toList();
    selector = new RowSelector(scan.getOutputTypes());
    vectors = new ColumnVector[columns.size()];
  }

  /** Returns the scan columns that {@code blocks} need. */
  BitSet findReadColumns(List<PlannedBlock> blocks) {
    BitSet readColumns = new BitSet();
    Arrays.stream(outputIndexes).forEach(readColumns::set);
    for (PlannedBlock block : blocks) {
      if (!block.conjuncts().isEmpty()) {
        Arrays.stream(getFilter(block.conjuncts()).columnIndexes()).forEach(readColumns::set);
      }
    }
    return readColumns;
  }

  private BlockFilter getFilter(BitSet conjunctIndexes) {
    return filtersByConjuncts.computeIfAbsent(
        conjunctIndexes,
        _ -> {
          Expression predicate =
              requireNonNull(
                  Expressions.combineConjuncts(
                      conjunctIndexes.stream().mapToObj(conjuncts::get).toList()));
          List<Column> inputs = List.copyOf(Expressions.findColumns(predicate));
          return new BlockFilter(
              new ExpressionCompiler(inputs, context).compileFilter(predicate),
              inputs.stream().mapToInt(columns::indexOf).toArray());
        });
  }

  /**
   * Returns the matching rows of a block, or null if it has none.
   *
   * @param extents the bytes of each scan column of {@link #findReadColumns}
   */
  @Nullable RowBatch readBlock(
      Layout layout, BucketIndex.Group group, byte[][] extents, PlannedBlock block) {
    Arrays.fill(vectors, null);
    int blockRowCount = group.rowCounts()[block.index()];
    IntFunction<ColumnVector> decoder =
        index -> decodeColumn(layout, group, extents[index], block.index(), index);
    int rowCount = blockRowCount;
    if (!block.conjuncts().isEmpty()) {
      BlockFilter filter = getFilter(block.conjuncts());
      rowCount =
          filter
              .filter()
              .selectRows(readColumns(filter.columnIndexes(), blockRowCount, decoder), selection);
    }
    if (rowCount == 0) {
      return null;
    }
    RowBatch batch = readColumns(outputIndexes, blockRowCount, decoder);
    return rowCount == blockRowCount ? batch : selector.selectRows(batch, selection, rowCount);
  }

  private RowBatch readColumns(
      int[] columnIndexes, int rowCount, IntFunction<ColumnVector> decoder) {
    ColumnVector[] batchColumns = new ColumnVector[columnIndexes.length];
    for (int i = 0; i < columnIndexes.length; i++) {
      ColumnVector decoded = vectors[columnIndexes[i]];
      batchColumns[i] = decoded == null ? decoder.apply(columnIndexes[i]) : decoded;
      vectors[columnIndexes[i]] = batchColumns[i];
    }
    return RowBatch.of(rowCount, batchColumns);
  }

  private ColumnVector decodeColumn(
      Layout layout, BucketIndex.Group group, byte[] bytes, int block, int index) {
    BucketIndex.Extent extent = group.extents().get(layout.storedIndexes()[index]);
    int rowCount = group.rowCounts()[block];
    boolean isRunColumn = index == layout.runColumnIndex();
    ColumnVector values =
        (isRunColumn ? runDecoder : decoders.get(index))
            .decodeChunk(bytes, extent.getChunkStart(block), extent.minima()[block], rowCount);
    if (!isRunColumn) {
      return values;
    }
    int[] indexes = runVectors.get(index).reset(requireNonNull(layout.runValues()), rowCount);
    System.arraycopy(((IntVector) values).getValues(), 0, indexes, 0, rowCount);
    return runVectors.get(index);
  }
}
