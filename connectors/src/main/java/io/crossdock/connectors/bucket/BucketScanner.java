package io.crossdock.connectors.bucket;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.pruning.StatisticsFilter.Match;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies one table scan to partitions of bucket files, one partition at a time, with the same
 * buffers. Pages that are in memory are read on the calling thread. Not thread-safe.
 */
public final class BucketScanner {
  private static final Counter READ_BYTES = Counter.forName("bucketed_copy_read_bytes");

  /** A block that may have matching rows, and the conjuncts that its bounds do not prove. */
  private record PlannedBlock(BucketFile.Block block, BitSet conjuncts) {}

  /** A compiled predicate, and the scan columns of its input. */
  @SuppressWarnings("ArrayRecordComponent")
  private record BlockFilter(RowFilter filter, int[] columnIndexes) {}

  private final PlanNode.TableScan scan;
  private final List<Column> columns;
  private final List<Expression> conjuncts;
  private final int[] outputIndexes;
  private final IoScheduler ioScheduler;
  private final OperatorContext context;
  private final List<ChunkDecoder> decoders;
  private final ChunkDecoder runDecoder = new ChunkDecoder(DataType.INTEGER);
  private final List<DictionaryVector> runVectors;
  private final Map<BitSet, BlockFilter> filtersByConjuncts = new HashMap<>();
  private final RowSelector selector;
  private final int[] selection = new int[RowBatch.MAX_ROW_COUNT];

  public BucketScanner(PlanNode.TableScan scan, IoScheduler ioScheduler, OperatorContext context) {
    this.scan = scan;
    this.ioScheduler = ioScheduler;
    this.context = context;
    columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
    conjuncts = Expressions.splitConjuncts(scan.filter());
    outputIndexes = scan.outputs().stream().mapToInt(columns::indexOf).toArray();
    decoders = columns.stream().map(column -> new ChunkDecoder(column.type())).toList();
    runVectors = columns.stream().map(column -> new DictionaryVector(column.type())).toList();
    selector = new RowSelector(scan.getOutputTypes());
  }

  /**
   * Returns the matching rows of the stored partitions from {@code firstPartition} to before {@code
   * endPartition}, and starts to load their pages. The source releases {@code file}.
   *
   * @param damageHandler returns the exception for a wrong checksum
   */
  public SourceOperator openPartitions(
      BucketFile file,
      int firstPartition,
      int endPartition,
      Supplier<RuntimeException> damageHandler) {
    return new FileSource(
        file,
        file.getIndex().blocksByPartition().subList(firstPartition, endPartition),
        damageHandler);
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
              new ExpressionCompiler(inputs, context.getEvaluationContext())
                  .compileFilter(predicate),
              inputs.stream().mapToInt(columns::indexOf).toArray());
        });
  }

  private final class FileSource implements SourceOperator {
    private final BucketFile file;
    private final Supplier<RuntimeException> damageHandler;

    /** For each scan column, the index of its chunks. */
    private final int[] chunkIndexes = new int[columns.size()];

    private final Queue<PlannedBlock> blocks = new ArrayDeque<>();
    private final @Nullable ColumnVector[] vectors = new ColumnVector[columns.size()];
    private final @Nullable CompletableFuture<?> load;
    private int runColumnIndex = -1;
    private long readBytes;

    FileSource(
        BucketFile file,
        List<List<BucketFile.Block>> partitions,
        Supplier<RuntimeException> damageHandler) {
      this.file = file;
      this.damageHandler = damageHandler;
      for (int i = 0; i < chunkIndexes.length; i++) {
        TableColumn source = scan.columns().get(i).source();
        chunkIndexes[i] = file.getPart().columns().indexOf(source);
        runColumnIndex = source.equals(file.getPart().runColumn()) ? i : runColumnIndex;
      }
      List<MemorySegment> missingRanges = new ArrayList<>();
      partitions.forEach(partition -> planPartition(partition, missingRanges));
      // A page that cannot be loaded fails again when it is read, which discards the file.
      load = missingRanges.isEmpty() ? null : loadRanges(missingRanges).exceptionally(_ -> null);
    }

    private CompletableFuture<?> loadRanges(List<MemorySegment> ranges) {
      return ioScheduler.run(
          context.getIoClass(),
          () -> {
            if (file.tryRetain()) {
              try {
                ranges.forEach(MemorySegment::load);
              } finally {
                file.release();
              }
            }
          });
    }

    /** Adds the blocks to scan, and the byte ranges of theirs that are not in memory. */
    private void planPartition(
        List<BucketFile.Block> partition, List<MemorySegment> missingRanges) {
      long[] starts = new long[columns.size()];
      long[] ends = new long[columns.size()];
      for (BucketFile.Block block : partition) {
        BitSet unproven = findUnprovenConjuncts(block);
        if (unproven != null) {
          blocks.add(new PlannedBlock(block, unproven));
          extendRanges(block, outputIndexes, starts, ends);
          if (!unproven.isEmpty()) {
            extendRanges(block, getFilter(unproven).columnIndexes(), starts, ends);
          }
        }
      }
      for (int i = 0; i < starts.length; i++) {
        MemorySegment range = file.bytes.asSlice(starts[i], ends[i] - starts[i]);
        if (ends[i] > 0 && !range.isLoaded()) {
          missingRanges.add(range);
        }
      }
    }

    private void extendRanges(
        BucketFile.Block block, int[] columnIndexes, long[] starts, long[] ends) {
      for (int index : columnIndexes) {
        BucketFile.Chunk chunk = block.chunks().get(chunkIndexes[index]);
        starts[index] = ends[index] == 0 ? chunk.offset() : starts[index];
        ends[index] = chunk.offset() + chunk.length();
      }
    }

    /** Returns null if no row can match. */
    private @Nullable BitSet findUnprovenConjuncts(BucketFile.Block block) {
      BitSet unproven = new BitSet();
      for (int i = 0; i < conjuncts.size(); i++) {
        Match match =
            StatisticsFilter.evaluatePredicate(
                conjuncts.get(i), column -> getBounds(block, columns.indexOf(column)));
        if (match == Match.NONE) {
          return null;
        }
        unproven.set(i, match == Match.SOME);
      }
      return unproven;
    }

    private ColumnBounds getBounds(BucketFile.Block block, int columnIndex) {
      BucketFile.Chunk chunk = block.chunks().get(chunkIndexes[columnIndex]);
      if (columnIndex == runColumnIndex) {
        return chunk.min() == chunk.max()
            ? ColumnBounds.ofConstant(
                ScalarValue.readRow(requireNonNull(file.runValues), (int) chunk.min()))
            : ColumnBounds.UNKNOWN;
      }
      return chunk.min() > chunk.max()
          ? ColumnBounds.UNKNOWN
          : new ColumnBounds(
              new ScalarValue.LongValue(chunk.min()),
              new ScalarValue.LongValue(chunk.max()),
              false,
              true);
    }

    @Override
    public @Nullable RowBatch pollOutput() {
      PlannedBlock planned = isReady() ? blocks.poll() : null;
      if (planned == null) {
        return null;
      }
      Arrays.fill(vectors, null);
      BucketFile.Block block = planned.block();
      int rowCount = block.rowCount();
      if (!planned.conjuncts().isEmpty()) {
        BlockFilter filter = getFilter(planned.conjuncts());
        rowCount =
            filter.filter().selectRows(readColumns(block, filter.columnIndexes()), selection);
      }
      if (rowCount == 0) {
        return null;
      }
      RowBatch batch = readColumns(block, outputIndexes);
      return rowCount == block.rowCount() ? batch : selector.selectRows(batch, selection, rowCount);
    }

    private RowBatch readColumns(BucketFile.Block block, int[] columnIndexes) {
      ColumnVector[] batchColumns = new ColumnVector[columnIndexes.length];
      for (int i = 0; i < columnIndexes.length; i++) {
        ColumnVector decoded = vectors[columnIndexes[i]];
        batchColumns[i] = decoded == null ? readColumn(block, columnIndexes[i]) : decoded;
        vectors[columnIndexes[i]] = batchColumns[i];
      }
      return RowBatch.of(block.rowCount(), batchColumns);
    }

    private ColumnVector readColumn(BucketFile.Block block, int index) {
      BucketFile.Chunk chunk = block.chunks().get(chunkIndexes[index]);
      readBytes += chunk.length();
      ColumnVector values =
          (index == runColumnIndex ? runDecoder : decoders.get(index))
              .decodeChunk(file, chunk, block.rowCount());
      if (values == null) {
        throw damageHandler.get();
      }
      if (index != runColumnIndex) {
        return values;
      }
      int[] indexes = runVectors.get(index).reset(requireNonNull(file.runValues), block.rowCount());
      System.arraycopy(((IntVector) values).getValues(), 0, indexes, 0, block.rowCount());
      return runVectors.get(index);
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return load == null || load.state() == Future.State.SUCCESS ? null : load;
    }

    @Override
    public boolean isFinished() {
      return blocks.isEmpty();
    }

    @Override
    public void close() {
      file.release();
      READ_BYTES.add(readBytes);
      context.addMetric("scan_read_bytes", readBytes);
    }
  }
}
