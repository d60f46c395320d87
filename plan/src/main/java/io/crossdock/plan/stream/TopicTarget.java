package io.crossdock.plan.stream;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka topic of a sink. The sink's plan appends rows of {@link #listColumns} to files, which a
 * checkpoint commits and a worker then publishes.
 *
 * @param connection has the options of the client and the topic, and no columns
 * @param transactionalId fences earlier publishers, and is the key of the records in {@code
 *     progressTopic}
 * @param isWeighted whether the plan can retract a message, so that each checkpoint publishes the
 *     net change of each key
 * @param predecessors the dropped sinks that this one resumes; since version 5
 */
public record TopicTarget(
    SourceDefinition connection,
    String progressTopic,
    String transactionalId,
    boolean isWeighted,
    int maxMessageBytes,
    List<Predecessor> predecessors) {
  /**
   * A dropped sink, with the last checkpoint that it published, or 0.
   *
   * @param inputCount the number of inputs of the sink whose drop stored this record
   * @param isShared whether another sink of this cluster can continue some of its inputs
   * @param sourceIds the sources that the sink with this record resumes
   */
  public record Predecessor(
      String transactionalId,
      long publishedId,
      int inputCount,
      boolean isShared,
      List<String> sourceIds) {
    public Predecessor {
      // A stored record can lack this component.
      sourceIds = requireNonNullElse(sourceIds, List.of());
    }

    /** Returns the record for a sink that resumes the inputs {@code resumedSourceIds}. */
    public Predecessor resumeInputs(List<String> resumedSourceIds) {
      return new Predecessor(
          transactionalId,
          publishedId,
          inputCount,
          isShared || resumedSourceIds.size() < inputCount,
          resumedSourceIds);
    }

    /** Returns the keys of the progress records that mark the resumed inputs as continued. */
    public List<String> listInputKeys() {
      return isShared || inputCount > 1
          ? sourceIds.stream().map(sourceId -> transactionalId + "/" + sourceId).toList()
          : List.of();
    }
  }

  /** Starts the error of a sink whose progress record contradicts the log. */
  public static final String PROGRESS_ERROR = "the progress record is not that of the sink";

  /** An internal option of {@code connection}. */
  private static final String CLUSTER_ID = "kafka_cluster_id";

  private static final List<TableColumn> COLUMNS =
      List.of(
          new TableColumn(1, "key", DataType.TEXT, true, List.of()),
          new TableColumn(2, "value", DataType.TEXT, true, List.of()),
          new TableColumn(3, "weight", DataType.BIGINT, true, List.of()));

  public TopicTarget {
    // A stored record can lack this component.
    predecessors = requireNonNullElse(predecessors, List.of());
  }

  public List<TableColumn> listColumns() {
    return isWeighted ? COLUMNS : COLUMNS.subList(0, 2);
  }

  public TopicTarget withConnection(SourceDefinition newConnection) {
    return new TopicTarget(
        newConnection, progressTopic, transactionalId, isWeighted, maxMessageBytes, predecessors);
  }

  /** Returns the id of the Kafka cluster at the sink's creation; null for an earlier release. */
  public @Nullable String findClusterId() {
    return connection.options().get(CLUSTER_ID);
  }

  public TopicTarget withClusterId(String clusterId) {
    Map<String, String> options = new TreeMap<>(connection.options());
    options.put(CLUSTER_ID, clusterId);
    return withConnection(connection.withOptions(options));
  }

  public TopicTarget withPredecessors(List<Predecessor> newPredecessors) {
    return new TopicTarget(
        connection, progressTopic, transactionalId, isWeighted, maxMessageBytes, newPredecessors);
  }

  /** Returns the predecessors of a sink that resumes this one after {@code publishedId}. */
  public List<Predecessor> listPredecessorsAfterDrop(long publishedId, int inputCount) {
    // Only a publication records in Kafka that the earlier sinks were continued.
    return Stream.concat(
            publishedId == 0
                ? predecessors.stream()
                    .map(sink ->
                        new Predecessor(
                            sink.transactionalId(),
                            sink.publishedId(),
                            inputCount,
                            sink.isShared(),
                            List.of()))
                : Stream.empty(),
            Stream.of(new Predecessor(transactionalId, publishedId, inputCount, false, List.of())))
        .toList();
  }

  /** Returns a target for which Kafka has no progress record. */
  public TopicTarget withNewTransactionalId() {
    return new TopicTarget(
        connection,
        progressTopic,
        "crossdock-" + UUID.randomUUID(),
        isWeighted,
        maxMessageBytes,
        List.of());
  }
}
