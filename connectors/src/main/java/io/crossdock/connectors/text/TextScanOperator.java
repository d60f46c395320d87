package io.crossdock.connectors.text;

import io.crossdock.execution.operator.FilterProjectOperator;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.formats.BatchReader;
import io.crossdock.formats.DelimitedReader;
import io.crossdock.formats.FilePart;
import io.crossdock.formats.TextInput;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.TimeZones;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Scans parts of CSV, COPY text or JSON files. The task's thread parses the records that a reader
 * has buffered. File reads, and the parsers that can block, run on a virtual thread while the task
 * waits.
 */
public final class TextScanOperator implements SourceOperator {
  private final ScanSource.TextFiles source;
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final OperatorContext context;
  private final ZoneId zone;
  private final Iterator<FileSplit> files;
  private final boolean hasRemoteFiles;
  private final List<TableColumn> columns;
  private final List<Integer> columnIndexes;
  private final Operator filter;
  private @Nullable CompletableFuture<Optional<RowBatch>> pendingBatch;
  private boolean isFinished;

  // While there is a pendingBatch, only its thread uses these.
  private boolean hasReadAllFiles;
  private @Nullable TextInput input;
  private @Nullable BatchReader reader;
  private Map<String, ScalarValue> partitionValues = Map.of();
  private ScalarValue filePath = ScalarValue.ofNull();

  /**
   * A record has at least one byte, so the positions of a part stay below the next part's offset.
   */
  private long nextPosition;

  public TextScanOperator(
      PlanNode.TableScan scan,
      List<Split> splits,
      BlobStore blobStore,
      IoScheduler ioScheduler,
      OperatorContext context) {
    source = (ScanSource.TextFiles) scan.source();
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
    this.context = context;
    zone = TimeZones.parseZone(context.getEvaluationContext().timeZone());
    List<FileSplit> fileSplits = splits.stream().map(split -> ((Split.File) split).file()).toList();
    files = fileSplits.iterator();
    hasRemoteFiles = fileSplits.stream().map(FileSplit::path).anyMatch(BlobStores::isRemote);
    columns = scan.columns().stream().map(PlanNode.ScanColumn::source).toList();
    columnIndexes = columns.stream().map(source.columns()::indexOf).toList();
    filter =
        new FilterProjectOperator(
            scan.columns().stream().map(PlanNode.ScanColumn::column).toList(),
            scan.filter(),
            scan.outputs(),
            context.getEvaluationContext());
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    RowBatch batch = pendingBatch == null && !isFinished ? runStep(this::startRead) : null;
    if (pendingBatch != null && isReady()) {
      batch = pendingBatch.join().orElse(null);
      pendingBatch = null;
      isFinished = hasReadAllFiles;
    }
    if (batch == null) {
      return null;
    }
    filter.addInput(batch);
    return filter.pollOutput();
  }

  /** Returns buffered rows, or null after setting {@code pendingBatch}. */
  private @Nullable RowBatch startRead() throws IOException {
    RowBatch batch = reader == null ? null : reader.readBufferedBatch();
    if (batch == null) {
      Callable<Optional<RowBatch>> read = () -> Optional.ofNullable(runStep(this::readBlocking));
      pendingBatch =
          hasRemoteFiles
              ? ioScheduler.submitRemote(context.getIoClass(), context.getJobId(), read)
              : ioScheduler.submitUnqueued(context.getIoClass(), context.getJobId(), read);
    }
    return batch;
  }

  private @Nullable RowBatch readBlocking() throws IOException {
    if (input != null && !input.hasBufferedBytes() && reader instanceof DelimitedReader) {
      input.prefetchBytes();
      return null;
    }
    RowBatch batch = reader == null ? null : reader.readBatch();
    if (batch == null && files.hasNext()) {
      closeInput();
      openFile(files.next());
    } else {
      hasReadAllFiles = batch == null;
    }
    return batch;
  }

  private @Nullable RowBatch runStep(BatchReader step) {
    try {
      RowBatch batch = step.readBatch();
      return batch == null ? null : projectColumns(batch);
    } catch (IOException | UncheckedIOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not read '%s': %s".formatted(source.pattern(), failure),
          failure);
    } catch (QueryException failure) {
      throw source.redactsErrors() ? failure.redactMessage() : failure;
    }
  }

  private RowBatch projectColumns(RowBatch batch) {
    List<ColumnVector> vectors = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      TableColumn column = columns.get(i);
      vectors.add(
          columnIndexes.get(i) >= 0
              ? batch.getColumn(columnIndexes.get(i))
              : createDerivedColumn(column, batch.rowCount()));
    }
    nextPosition += batch.rowCount();
    return new RowBatch(vectors, batch.rowCount());
  }

  private ColumnVector createDerivedColumn(TableColumn column, int rowCount) {
    if (column.equals(TableColumn.ROW_POSITION)) {
      LongVector positions = new LongVector(column.type());
      for (int row = 0; row < rowCount; row++) {
        positions.appendLong(nextPosition + row);
      }
      return positions;
    }
    return ConstantVector.of(
        column.type(),
        column.equals(TableColumn.FILE_PATH)
            ? filePath
            : partitionValues.getOrDefault(column.name(), ScalarValue.ofNull()),
        rowCount);
  }

  private void openFile(FileSplit file) throws IOException {
    String path = file.path();
    filePath = ScalarValue.ofText(path);
    nextPosition = file.startOffset();
    partitionValues = file.projection() == null ? Map.of() : file.projection().constants();
    TextFormat format = source.format();
    input =
        new TextInput(
            blobStore,
            new BlobInfo(path, file.fileSizeBytes(), file.contentVersion()),
            source.isClientData() ? "COPY data" : path,
            format.encoding());
    FilePart part = new FilePart(file.startOffset(), file.endOffset());
    reader =
        format.kind() == TextFormat.Kind.JSON
            ? new JsonReader(input, part, format, source.columns(), partitionValues, zone)
            : new DelimitedReader(input, part, format, source.columns(), zone);
  }

  private void closeInput() {
    try {
      if (input != null) {
        input.close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return pendingBatch;
  }

  @Override
  public void close() {
    CompletableFuture<?> lastRead =
        pendingBatch == null ? CompletableFuture.completedFuture(null) : pendingBatch;
    var _ = lastRead.whenCompleteAsync((_, _) -> closeInput(), Thread::startVirtualThread);
  }
}
