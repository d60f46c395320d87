package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.stream.Stream;

/** Protects the tables that sinks append to, since a sink cannot continue with another table. */
public final class SinkTargets {
  private record FormerNames(List<String> names) {}

  /** By output id, the names that a sink's table has lost by renames; since version 5. */
  private static final Keyspace<FormerNames> FORMER_NAMES =
      new Keyspace<>("stream_former_target_names", FormerNames.class);

  private SinkTargets() {}

  /** Returns the name of a Kafka sink's target, which is the qualified name of no table. */
  public static String describeTopic(TopicTarget topic) {
    return "topic \"%s\"".formatted(KafkaSettings.getTopic(topic.connection()));
  }

  /** Returns the name of the sink's table at its creation, and those before each later rename. */
  public static List<String> listFormerNames(MetadataView view, StreamOutput sink) {
    return Stream.concat(
            sink.dependencies().stream()
                .filter(dependency -> dependency.privilege() == Privilege.INSERT)
                .map(Dependency::qualifiedName),
            view.get(FORMER_NAMES, sink.getId()).stream()
                .flatMap(former -> former.names().stream()))
        .distinct()
        .toList();
  }

  /** For a sink that is dropped or gets another table. */
  public static void removeFormerNames(MetadataTransaction transaction, String outputId) {
    if (transaction.get(FORMER_NAMES, outputId).isPresent()) {
      transaction.remove(FORMER_NAMES, outputId);
    }
  }

  /**
   * Records a new name of {@code table}, because a table that later takes one of its names may be a
   * copy with the events of its sinks. Throws 2BP01 if {@code table} takes the name of one to which
   * a running sink continues to append.
   */
  public static void recordRename(MetadataTransaction transaction, Relation table, String newName) {
    String qualifiedName = table.withName(newName).getQualifiedName();

    for (StreamOutput sink : transaction.list(StreamCatalog.OUTPUTS).values()) {
      if (!sink.isTableSink()) {
        continue;
      }
      List<String> names = listFormerNames(transaction, sink);
      if (!sink.tableId().equals(table.id())) {
        if (sink.isRunning() && names.contains(qualifiedName)) {
          throw new QueryException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot rename table \"%s\" to \"%s\" because sink \"%s\" would continue to append to the table that had that name; run PAUSE JOB before copying that table, and CREATE OR REPLACE SINK after the renames"
                  .formatted(table.name(), newName, sink.sinkName()));
        }
      } else if (!names.contains(table.getQualifiedName())) {
        transaction.put(
            FORMER_NAMES,
            sink.getId(),
            new FormerNames(
                Stream.concat(names.stream(), Stream.of(table.getQualifiedName())).toList()));
      }
    }
    transaction
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((key, dropped) -> {
          if (dropped.hasTarget(table.id(), table.getQualifiedName())) {
            transaction.put(
                StreamCatalog.DROPPED_SINKS, key, dropped.withOtherTableName(qualifiedName));
          }
        });
  }

  /** Throws 2BP01 if a sink, in any state, appends to {@code table}. */
  public static void checkNoSink(MetadataView view, Relation table) {
    for (StreamOutput output : view.list(StreamCatalog.OUTPUTS).values()) {
      if (output.sinkName() != null && output.tableId().equals(table.id())) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop or replace table \"%s\" because sink \"%s\" appends to it; drop the sink first, or use TRUNCATE or INSERT OVERWRITE"
                .formatted(table.name(), output.sinkName()));
      }
    }
  }
}
