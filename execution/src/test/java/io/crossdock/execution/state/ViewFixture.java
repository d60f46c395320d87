package io.crossdock.execution.state;

import com.google.common.io.MoreFiles;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import io.crossdock.vector.memory.MemoryPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs all key groups of a view on one segment store, and has the coordinator's role. */
final class ViewFixture implements AutoCloseable {
  private final Path directory;
  private final long budgetBytes;
  private final IoScheduler ioScheduler = new IoScheduler(4);
  private final NettyTransport transport;
  private final SegmentStore store;
  private final MemoryViewSink sink = new MemoryViewSink();
  private final Map<String, StateFileManifest> manifests = new HashMap<>();
  private final StepQueue steps = new StepQueue();
  private final List<KeyedAggregation> keyGroups = new ArrayList<>();
  private OutputSpec spec;
  private long checkpointId;
  private long nowMicros;
  private long writtenBytes;
  private long peakBytes;

  ViewFixture(
      Path directory,
      AggregationPlan plan,
      long budgetBytes,
      long retentionMicros,
      boolean isCopyOnWrite)
      throws IOException {
    this.directory = directory;
    this.budgetBytes = budgetBytes;
    transport =
        NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
    // The pool is too small to cache blocks.
    store =
        new SegmentStore(
            directory.resolve("local"),
            1L << 32,
            new MemoryPool(1 << 10),
            ioScheduler,
            BlobStores.create(null),
            transport);
    spec =
        new OutputSpec(
            "view",
            "job",
            List.of(),
            StreamPlan.ofChain(new PlanNode.Values(plan.groupKeys(), List.of()), plan, null),
            null,
            null,
            directory.resolve("blobs").toString(),
            1,
            retentionMicros,
            isCopyOnWrite);
    restoreCheckpoint(1);
  }

  MemoryViewSink getSink() {
    return sink;
  }

  Collection<StateFileManifest> getManifests() {
    return manifests.values();
  }

  /** Returns the size of all segments of completed checkpoints, removed ones included. */
  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the most memory that a key group has had between two steps. */
  long getPeakBytes() {
    return peakBytes;
  }

  /** Discards everything since the last checkpoint. */
  void restoreCheckpoint(int keyGroupCount) {
    Resources.closeAll(keyGroups);
    keyGroups.clear();
    sink.discardChanges();
    checkpointId++;
    spec = spec.withKeyGroupCount(keyGroupCount);
    for (int keyGroup : IntStream.range(0, keyGroupCount).toArray()) {
      List<StateFileManifest> files =
          manifests.values().stream()
              .filter(file ->
                  file.segment().getFirstKeyGroup(keyGroupCount) <= keyGroup
                      && keyGroup <= file.segment().getLastKeyGroup(keyGroupCount))
              .toList();
      StateContext context =
          new StateContext(
              spec,
              spec.plan().getStage(1),
              keyGroup,
              false,
              store,
              sink,
              steps,
              () -> budgetBytes);
      keyGroups.add(
          new KeyedAggregation(context, new TestContext(), files, checkpointId, nowMicros));
    }
    runSteps();
  }

  void markFilesStale() {
    manifests.replaceAll((_, file) -> file.withStaleRows());
  }

  void deleteLocalCopies() {
    store.deleteSegments(spec.jobId(), "");
  }

  void corruptLocalCopies() throws IOException {
    for (Path file : MoreFiles.listFiles(directory.resolve("local"))) {
      if (manifests.keySet().stream()
          .anyMatch(name -> file.toString().contains("~" + name + "~"))) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.allocate(64));
        } catch (NoSuchFileException _) {
          // The store deletes files in the background.
        }
      }
    }
  }

  /** Sends the states of {@code events}, whose columns start with the slice number and the key. */
  void addEvents(List<Column> columns, RowBatch events) {
    AggregationTable partial =
        new AggregationTable(
            ColumnLayout.getTypes(columns.subList(0, 2)),
            spec.plan().findFinalAggregation().calls(),
            columns,
            1 << 20);
    partial.addRows(partial.addGroups(partial.getKeys(events)), events);
    int groupCount = partial.getGroupCount();
    long[] hashes = new long[groupCount];
    new VectorHasher()
        .hashRows(
            partial.readKeys(IntStream.range(0, groupCount).toArray(), groupCount).subList(1, 2),
            groupCount,
            hashes);
    for (KeyedAggregation keyGroup : keyGroups) {
      int[] ids =
          IntStream.range(0, groupCount)
              .filter(id ->
                  keyGroups.get(VectorHasher.getPartition(hashes[id], keyGroups.size()))
                      == keyGroup)
              .toArray();
      keyGroup.addInput(0, partial.readStates(ids, ids.length));
      runSteps();
    }
  }

  void completeCheckpoint(long clockMicros) throws IOException {
    nowMicros = clockMicros;
    List<StateSnapshot> snapshots = new ArrayList<>();
    for (KeyedAggregation keyGroup : keyGroups) {
      CompletableFuture<StateSnapshot> snapshot = keyGroup.finishStep(nowMicros, nowMicros);
      runSteps();
      keyGroup.startMerges();
      runSteps();
      snapshots.add(snapshot.join());
    }
    sink.commitChanges(checkpointId++);
    for (StateSnapshot snapshot : snapshots) {
      writtenBytes += snapshot.writtenBytes();
      snapshot.updatedFiles().forEach(file -> manifests.put(file.segment().name(), file));
      for (StateFileManifest.Segment segment : snapshot.removedSegments()) {
        manifests.remove(segment.name());
        Files.delete(Path.of(segment.blobLocation()));
      }
    }
  }

  @Override
  public void close() {
    Resources.closeAll(() -> Resources.closeAll(keyGroups), transport, store, ioScheduler);
  }

  private void runSteps() {
    while (!steps.isEmpty()) {
      Optional.ofNullable(steps.runStep()).ifPresent(CompletableFuture::join);
      keyGroups.forEach(keyGroup -> peakBytes = Math.max(peakBytes, keyGroup.getRetainedBytes()));
    }
  }
}
