package io.crossdock.worker.derived;

import io.crossdock.exchange.SegmentId;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.scheduler.TaskHandle;
import io.crossdock.execution.sort.SortOperator;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.DerivedMessage.BuildEntry;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import io.crossdock.worker.derived.StoredEntry.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one entry from its source file, as batch work. The calling virtual thread does the I/O.
 */
final class EntryBuilder {
  private static final String JOB_ID = "derived-data";
  private static final Counter BUILD_CPU_MICROS = Counter.forName("derived_build_cpu_micros");

  private final WorkerContext worker;
  private final EntryStore store;
  private final BuildEntry request;
  private final EntrySpec spec;
  private final EntryFile file;

  EntryBuilder(WorkerContext worker, EntryStore store, BuildEntry request, EntryFile file) {
    this.worker = worker;
    this.store = store;
    this.request = request;
    this.file = file;
    spec = request.spec();
  }

  FileEntry buildEntry() throws IOException {
    List<TableColumn> columns =
        Stream.concat(Stream.of(spec.key()), spec.columns().stream()).distinct().toList();
    IdAllocator ids = new IdAllocator();
    PlanNode.TableScan scan =
        PlanNode.TableScan.of(
            0,
            new ScanSource.ParquetFiles(spec.source().path()),
            columns.stream()
                .map(column ->
                    new PlanNode.ScanColumn(ids.createColumn(column.name(), column.type()), column))
                .toList());
    try (TaskContext context =
        new TaskContext(
            worker, new SegmentId(JOB_ID, file.getId()), WorkloadClass.BATCH, request.context())) {
      SourceOperator rows =
          worker
              .connectors()
              .createScan(
                  scan,
                  MorselSource.ofSplits(List.of(new Split.File(spec.source()))),
                  List.of(),
                  context);
      if (spec.kind() == EntrySpec.Kind.KEY_INDEX) {
        try (rows) {
          KeyIndex index = new KeyIndex(readRowGroups());
          encodeRows(rows, index.new Encoder(), context);
          return describeEntry(index);
        }
      }
      List<SortKey> order = List.of(SortKey.ofAscending(scan.outputs().getFirst()));
      try (SourceOperator sorted =
          new Pipeline(
              rows, new SortOperator(scan.outputs(), order, false, Long.MAX_VALUE, context))) {
        encodeRows(sorted, new CopyEncoder(columns), context);
        return describeEntry(null);
      }
    }
  }

  private FileEntry describeEntry(@Nullable KeyIndex index) {
    return new FileEntry(
        new EntryReport.Entry(file.getId(), spec, file.getSizeBytes()),
        file,
        index,
        request.gainRatio());
  }

  private List<KeyIndex.RowGroup> readRowGroups() {
    FileSplit source = spec.source();
    return worker
        .ioScheduler()
        .submitRemote(
            IoClass.BATCH,
            JOB_ID,
            () -> {
              try (BlobReader reader =
                  worker.blobStore().openReader(source.path(), source.contentVersion())) {
                return ParquetFooter.readFooter(reader, source.path(), source.fileSizeBytes());
              }
            })
        .join()
        .rowGroups()
        .stream()
        .map(
            group -> new KeyIndex.RowGroup(group.startOffset(), group.firstRow(), group.rowCount()))
        .toList();
  }

  private void encodeRows(SourceOperator rows, EntryEncoder encoder, TaskContext context)
      throws IOException {
    try (MemoryReservation reservation = context.createReservation()) {
      EncodeTask task = new EncodeTask(rows, encoder, reservation);
      while (!task.isComplete()) {
        TaskHandle handle = worker.cpuScheduler().submit(JOB_ID, WorkloadClass.BATCH, task);
        handle.getCompletion().join();
        BUILD_CPU_MICROS.add(handle.getCpuNanos() / 1000);
        worker.ioScheduler().run(IoClass.BATCH, () -> file.appendParts(task.takeOutput())).join();
        if (!store.freeSpace(file.getSizeBytes(), request.gainRatio())) {
          throw new IOException(
              "the disk budget has no room for %d bytes".formatted(file.getSizeBytes()));
        }
      }
    }
  }

  /** Resets the CPU time by which the scheduler orders builds and batch jobs. */
  static void releaseJob(WorkerContext worker) {
    worker.cpuScheduler().releaseJob(JOB_ID);
  }

  static boolean isBuildJob(String jobId) {
    return jobId.equals(JOB_ID);
  }
}
