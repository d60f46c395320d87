package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.StatementContext;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.streaming.StreamService;
import io.crossdock.streaming.checkpoint.RestartThrottle;
import io.crossdock.streaming.offset.SchemaRecorder;
import io.crossdock.streaming.offset.StartupOffsets;
import io.crossdock.streaming.offset.TopicInspector;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One streaming statement of a transaction, which applies it again to each newer snapshot. What the
 * statement takes from outside the metadata, that is Kafka offsets, ids and new tables, is resolved
 * only once. Methods block. Not thread-safe.
 */
public final class StagedStatement {
  record CreatedTable(String id, String directory, String metadataLocation) {}

  private record TableRequest(QualifiedName name, List<TableColumn> columns) {}

  private final MasterContext master;
  private final TopicInspector topics;
  private final SchemaRecorder schemaRecorder;
  private final RestartThrottle restartThrottle;
  private final CopiedTables copiedTables;
  private final String newObjectId;
  private final PublicationWait publicationWait;
  private final Set<String> notices = new HashSet<>();
  private final Map<TableRequest, CreatedTable> createdTables = new HashMap<>();
  private final Map<SourceDefinition, SourceOffsets> startOffsets = new HashMap<>();
  private final Map<SourceOffsets, SourceOffsets> offsetsAfterSkip = new HashMap<>();
  private List<String> restartedJobIds = List.of();
  private @Nullable Map<String, String> startupOptions;
  private @Nullable String sinkClusterId;
  private @Nullable Boolean isUnusedTopic;

  public StagedStatement(MasterContext master, StreamService streams, CopiedTables copiedTables) {
    this.master = master;
    topics = streams.getTopicInspector();
    schemaRecorder = streams.getSchemaRecorder();
    restartThrottle = streams.getRestartThrottle();
    this.copiedTables = copiedTables;
    newObjectId = master.ownership().generateJobId();
    publicationWait = new PublicationWait(master.log());
  }

  /**
   * Stages {@code change}, which calls {@link #stageStatement}. If it drops a Kafka sink, it is
   * staged again after that sink's pause and last publication. It can then wait for a checkpoint of
   * each job that its commit restarts.
   */
  public void stageChange(
      SqlTransaction transaction, Consumer<MetadataTransaction> change, Cancellation cancellation) {
    try {
      stageAfterPublication(transaction, change, cancellation);
      restartedJobIds.forEach(jobId -> restartThrottle.waitForRestart(jobId, cancellation));
    } catch (RuntimeException e) {
      publicationWait.resumeSinks();
      throw e;
    }
    transaction.addRollbackAction(publicationWait::resumeSinks);
  }

  private void stageAfterPublication(
      SqlTransaction transaction, Consumer<MetadataTransaction> change, Cancellation cancellation) {
    SqlTransaction.Mark mark = transaction.createMark();
    while (true) {
      try {
        transaction.stageChange(change);
        return;
      } catch (QueryException e) {
        if (!publicationWait.waitForPublication(cancellation)) {
          throw e;
        }
        transaction.rollBackTo(mark, e);
        transaction.refreshView();
      }
    }
  }

  /**
   * Stages the statement in {@code context}'s transaction: CREATE SOURCE, MATERIALIZED VIEW or
   * SINK; DROP, RENAME, ADD COLUMN or SWAP of those; PAUSE or RESUME JOB. May block. It is called
   * again with each newer snapshot, and then uses the same ids and Kafka offsets. Coordinators
   * learn of the commit through log and lease listeners.
   *
   * @return the command tag
   */
  public String stageStatement(ParsedStatement statement, StatementContext context) {
    String commandTag = new StreamStatements(master, this, context).stageStatement(statement);
    StreamCatalog.trackInputNames(context.getTransaction());
    restartedJobIds = context.getTransaction().listWrittenKeys(JobLease.KEYSPACE);
    return commandTag;
  }

  /** Returns the id of the source or output that the statement creates. */
  String getNewObjectId() {
    return newObjectId;
  }

  /** Writes the metadata of an empty table. */
  CreatedTable createTable(QualifiedName name, List<TableColumn> columns) {
    return createdTables.computeIfAbsent(
        new TableRequest(name, columns),
        _ -> {
          String id = master.ownership().generateJobId();
          String directory = master.getRelationDirectory(id);
          return new CreatedTable(
              id, directory, master.tableStore().createTable(directory, columns, Map.of()));
        });
  }

  /** Returns the new {@code source} with the offsets of its startup mode. */
  SourceDefinition resolveOffsets(SourceDefinition source) {
    if (startupOptions == null) {
      startupOptions = StartupOffsets.resolveOptions(source, topics);
      schemaRecorder.startRecording(newObjectId, source);
    }
    Map<String, String> options = new TreeMap<>(source.options());
    options.putAll(startupOptions);
    return source.withOptions(options);
  }

  /** See {@link StartupOffsets#readStartOffsets}. */
  SourceOffsets readStartOffsets(SourceDefinition source) {
    return startOffsets.computeIfAbsent(
        source, _ -> StartupOffsets.readStartOffsets(source, topics));
  }

  /** See {@link StartupOffsets#skipMissingOffsets}. */
  SourceOffsets skipMissingOffsets(SourceDefinition source, SourceOffsets offsets) {
    return offsetsAfterSkip.computeIfAbsent(
        offsets, _ -> StartupOffsets.skipMissingOffsets(source, offsets, topics));
  }

  /** Returns {@code target} with its cluster id. See {@link TopicInspector#prepareSink}. */
  TopicTarget prepareSink(TopicTarget target) {
    if (sinkClusterId == null) {
      topics.prepareSink(target, Duration.ofSeconds(10));
      sinkClusterId = topics.readClusterId(target.connection(), Duration.ofSeconds(10));
    }
    return target.withClusterId(sinkClusterId);
  }

  /** Returns true if no record was ever written to the topic. */
  boolean isUnusedTopic(TopicTarget target) {
    if (isUnusedTopic == null) {
      SourceOffsets ends =
          requireNonNull(
              topics
                  .readEndOffsets(Map.of("", target.connection()), Duration.ofSeconds(10))
                  .get(""));
      isUnusedTopic =
          ends.topicId() != null
              && ends.positions().values().stream().allMatch(end -> end.nextOffset() == 0);
    }
    return isUnusedTopic;
  }

  /** Adds {@code notice} once, however often the statement is applied. */
  void addNotice(StatementContext context, String notice) {
    if (notices.add(notice)) {
      context.addNotice(notice);
    }
  }

  PublicationWait getPublicationWait() {
    return publicationWait;
  }

  CopiedTables getCopiedTables() {
    return copiedTables;
  }
}
