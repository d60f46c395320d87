package io.crossdock.sqltests.stream;

import com.google.common.collect.Maps;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sqltests.stream.SimulatedOutput.StepTime;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.DataType;
import io.crossdock.vector.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The outputs over the sources {@code x} and {@code y}, the sources {@code upserts} and {@code
 * origin_upserts} with a primary key, and the table {@code stored}, whose events are weighted
 * changes, which have the columns of {@link NestedQueryGenerator}.
 */
final class SimulatedJob implements AutoCloseable {
  static final long START_MICROS =
      TimeUnit.SECONDS.toMicros(Instant.parse("2026-01-01T00:00:00Z").getEpochSecond());
  static final StreamTarget VIEW = new StreamTarget(StreamTarget.Kind.VIEW, 0, null).enableFalls();

  private static final List<DataType.Field> FIELDS =
      List.of(
          new DataType.Field("ts", DataType.TIMESTAMP),
          new DataType.Field("k", DataType.INTEGER),
          new DataType.Field("s", DataType.TEXT),
          new DataType.Field("v", DataType.BIGINT),
          new DataType.Field("d", DataType.DOUBLE));

  private final Path directory;
  private final Random random;
  private final IoScheduler ioScheduler = new IoScheduler(4);
  private final NettyTransport transport;
  private final SegmentStore store;
  private final SimulatedCatalog catalog = new SimulatedCatalog();
  private final Map<String, List<List<Object>>> eventsBySource =
      Maps.toMap(List.of("x", "y", "upserts", "origin_upserts", "stored"), _ -> new ArrayList<>());
  private final Map<String, SimulatedOutput> outputs = new LinkedHashMap<>();

  /** The outputs that have not read the earlier rows of their inputs. */
  private final Set<String> newOutputNames = new HashSet<>();

  private StepTime time = new StepTime(START_MICROS, Long.MIN_VALUE);

  SimulatedJob(Path directory, Random random) throws IOException {
    this.directory = directory;
    this.random = random;
    transport =
        NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
    store =
        new SegmentStore(
            directory.resolve("local"),
            1L << 32,
            new MemoryPool(1 << 20),
            ioScheduler,
            BlobStores.create(null),
            transport);
    catalog.addSource("x", FIELDS);
    catalog.addSource("y", FIELDS);
    catalog.addKeyedSource("upserts", FIELDS, Map.of());
    catalog.addKeyedSource(
        "origin_upserts", FIELDS, Map.of(SourceDefinition.ORIGIN_COLUMNS, "true"));
    catalog.addTable("stored", FIELDS);
  }

  SimulatedOutput createOutput(String name, String sql, StreamTarget target) {
    OutputSpec spec =
        new OutputSpec(
            name,
            "job",
            List.of(),
            catalog.planOutput(name, sql, target),
            null,
            null,
            directory.resolve("blobs").toString(),
            1,
            target.retentionMicros(),
            random.nextInt(5) == 0);
    outputs.put(
        name,
        new SimulatedOutput(
            spec,
            catalog,
            this::readRows,
            store,
            random,
            random.nextBoolean() ? 48 << 10 : 4 << 20));
    newOutputNames.add(name);
    restoreCheckpoint();
    return outputs.get(name);
  }

  /** Restarts the job with new key group counts, and sometimes without its local files. */
  void restoreCheckpoint() {
    outputs.forEach((name, output) ->
        output.restoreCheckpoint(
            1 + random.nextInt(3), hasReaders(name), random.nextInt(6) == 0, time));
    if (random.nextInt(3) == 0) {
      store.deleteSegments("job", "");
    }
  }

  /** Restarts the job as an erasure does, so that the next step rewrites all state files. */
  void eraseState() {
    outputs.forEach((name, output) -> output.restoreCheckpoint(1, hasReaders(name), true, time));
  }

  /** Runs a step whose checkpoint is aborted. */
  void abortStep(Map<String, List<List<Object>>> events, StepTime endTime) {
    runStep(events, endTime);
    restoreCheckpoint();
  }

  void commitStep(Map<String, List<List<Object>>> events, StepTime endTime) throws IOException {
    runStep(events, endTime);
    for (SimulatedOutput output : outputs.values()) {
      output.commitStep();
      output.startMerges();
    }
    events.forEach((name, rows) -> rows.forEach(row -> applyEvent(name, row)));
    newOutputNames.clear();
    time = endTime;
  }

  /** Runs a batch query over the committed events and rows. */
  List<List<Object>> runQuery(String sql) {
    return catalog.runQuery(sql, time.nowMicros(), this::readRows);
  }

  @Override
  public void close() {
    Resources.closeAll(() -> Resources.closeAll(outputs.values()), transport, store, ioScheduler);
  }

  private boolean hasReaders(String name) {
    return outputs.values().stream()
        .anyMatch(reader -> reader.getPlan().listViewIds().contains(name));
  }

  private void runStep(Map<String, List<List<Object>>> events, StepTime endTime) {
    Map<String, List<List<Object>>> changes = new HashMap<>(events);
    outputs.forEach((name, output) ->
        changes.put(
            name,
            output.runStep(
                input ->
                    Stream.concat(
                            newOutputNames.contains(name) ? readAsChanges(input) : Stream.empty(),
                            changes.getOrDefault(input, List.of()).stream())
                        .toList(),
                endTime)));
  }

  private void applyEvent(String name, List<Object> event) {
    List<List<Object>> rows = eventsBySource.get(name);
    if (!name.equals("stored")) {
      rows.add(event);
    } else if (event.getLast().equals(1L)) {
      rows.add(event.subList(0, FIELDS.size()));
    } else {
      rows.remove(event.subList(0, FIELDS.size()));
    }
  }

  private Stream<List<Object>> readAsChanges(String name) {
    boolean isWeighted =
        name.equals("stored")
            || (outputs.containsKey(name) && !outputs.get(name).getPlan().isAppendOnly());
    return readRows(name).stream()
        .map(row -> isWeighted ? Stream.concat(row.stream(), Stream.of(1L)).toList() : row);
  }

  private List<List<Object>> readRows(String name) {
    return outputs.containsKey(name) ? outputs.get(name).readRows() : eventsBySource.get(name);
  }
}
