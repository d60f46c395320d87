package io.crossdock.streaming;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.streaming.checkpoint.RestartThrottle;
import io.crossdock.streaming.offset.SchemaRecorder;
import io.crossdock.streaming.offset.TopicInspector;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** What the rest of the master needs from streaming. Thread-safe. */
public interface StreamService extends AutoCloseable {
  /** By partition id, how far a view or sink has committed and where its topic ends. */
  record SourceProgress(
      String inputKey,
      Duration checkpointInterval,
      Map<Integer, Long> committedOffsets,
      Map<Integer, Long> endOffsets) {}

  /**
   * What an output has yet to process.
   *
   * @param lagSeconds the lag of a partition, or that of a Kafka sink's publication
   */
  record Backlog(long offsetCount, double lagSeconds) {}

  /** Follows the name of a view or sink in the name of its error table. */
  String ERROR_TABLE_SUFFIX = "_errors";

  /** Returns the client that reads the offsets of topics. */
  TopicInspector getTopicInspector();

  SchemaRecorder getSchemaRecorder();

  RestartThrottle getRestartThrottle();

  /** Returns the definition of a relation of kind SOURCE. */
  SourceDefinition getSourceDefinition(MetadataView view, Relation source);

  /** Returns the splits of a query on a source, up to its current end. Blocks. */
  List<Split> planSourceSplits(SourceDefinition source);

  /** Returns the progress of the cluster's running outputs whose topics answer. Blocks. */
  List<SourceProgress> listSourceProgress();

  /** Returns the maximums over all outputs, also the paused and failed ones. Blocks. */
  Backlog measureMaxBacklog();

  /** Returns {@code checkpoints}, {@code source_offsets}, and the streams' rows of {@code jobs}. */
  List<SystemTable<?>> getSystemTables();

  @Override
  void close();
}
