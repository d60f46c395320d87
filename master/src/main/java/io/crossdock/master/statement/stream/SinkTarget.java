package io.crossdock.master.statement.stream;

import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.stream.DroppedSink;
import io.crossdock.metastore.stream.SinkTargets;
import io.crossdock.plan.stream.TopicTarget;
import org.jspecify.annotations.Nullable;

/** The table or the topic into which a sink writes. */
sealed interface SinkTarget {
  /** Returns the {@link DroppedSink#tableId} of the target. */
  String getId();

  /** Returns the {@link DroppedSink#tableName} of the target. */
  String getName();

  String describeTarget();

  /** Returns the step after which a sink can write all events into the target again. */
  String describeReset();

  /** Returns null for a table, or if the id is unknown. */
  default @Nullable String findKafkaClusterId() {
    return this instanceof Topic(TopicTarget topic) ? topic.findClusterId() : null;
  }

  default boolean hasRange(DroppedSink dropped) {
    return dropped.hasTarget(getId(), getName());
  }

  record Table(Relation table) implements SinkTarget {
    @Override
    public String getId() {
      return table.id();
    }

    @Override
    public String getName() {
      return table.getQualifiedName();
    }

    @Override
    public String describeTarget() {
      return "table \"%s\"".formatted(table.name());
    }

    @Override
    public String describeReset() {
      return "another table, TRUNCATE";
    }
  }

  record Topic(TopicTarget topic) implements SinkTarget {
    @Override
    public String getId() {
      return getName();
    }

    @Override
    public String getName() {
      return SinkTargets.describeTopic(topic);
    }

    @Override
    public String describeTarget() {
      return getName();
    }

    @Override
    public String describeReset() {
      return "a new topic";
    }
  }
}
