package io.crossdock.master.statement;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.metadata.MetadataView;
import io.crossdock.master.system.SystemTable;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.sql.ParsedStatement;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** What the rest of the master needs from streaming. Thread-safe. */
public interface StreamService extends AutoCloseable {
  /** By partition id, how far a view or sink has committed and where its topic ends. */
  record SourceProgress(
      String outputId,
      Duration checkpointInterval,
      Map<Integer, Long> committedOffsets,
      Map<Integer, Long> endOffsets) {}

  /** Follows the name of a view or sink in the name of its error table. */
  String ERROR_TABLE_SUFFIX = "_errors";

  /** Stages one streaming statement. Not thread-safe. */
  interface StatementStager {
    /**
     * Stages the statement in {@code context}'s transaction: CREATE SOURCE, MATERIALIZED VIEW or
     * SINK; DROP, RENAME, ADD COLUMN or SWAP of those; PAUSE or RESUME JOB. May block. It is called
     * again with each newer snapshot, and then uses the same ids and Kafka offsets. Coordinators
     * learn of the commit through log and lease listeners.
     *
     * @return the command tag
     */
    String stageStatement(ParsedStatement statement, StatementContext context);
  }

  /** Returns the stager of one statement of the transaction that owns {@code copiedTables}. */
  StatementStager createStager(CopiedTables copiedTables);

  /** Returns the definition of a relation of kind SOURCE. */
  SourceDefinition getSourceDefinition(MetadataView view, Relation source);

  /** Returns the splits of a query on a source, up to its current end. Blocks. */
  List<Split> planSourceSplits(SourceDefinition source);

  /** Returns the progress of the cluster's running outputs whose topics answer. Blocks. */
  List<SourceProgress> listSourceProgress();

  /** Returns {@code checkpoints}, {@code source_offsets}, and the streams' rows of {@code jobs}. */
  List<SystemTable<?>> getSystemTables();

  @Override
  void close();
}
