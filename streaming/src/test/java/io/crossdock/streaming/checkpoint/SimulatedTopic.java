package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.MessageBatch;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A model of the topic of a Kafka sink and of its publishers, each of which fences the others. */
final class SimulatedTopic {
  private record Publisher(DeploymentId deployment, int attempt) {}

  private final SimulatedTables tables;
  private final List<Long> eventIds = new ArrayList<>();
  private final Set<Publisher> startedPublishers = new HashSet<>();
  private @Nullable Publisher owner;
  private long publishedId;

  SimulatedTopic(SimulatedTables tables) {
    this.tables = tables;
  }

  List<Long> getEventIds() {
    return eventIds;
  }

  void publishMessages(StreamCommand.PublishMessages command, Consumer<StreamReport> master) {
    DeploymentId deployment = new DeploymentId(command.job(), command.deploymentNumber());
    Publisher publisher = new Publisher(deployment, command.attempt());
    if (startedPublishers.add(publisher)) {
      owner = publisher;
      if (publishedId != command.publishedId()
          && command.batches().stream().noneMatch(batch -> batch.checkpointId() == publishedId)) {
        master.accept(createFailure(command, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE));
        return;
      }
    }
    if (!publisher.equals(owner)) {
      master.accept(createFailure(command, SqlState.IO_ERROR));
      return;
    }
    for (MessageBatch batch : command.batches()) {
      if (batch.checkpointId() > publishedId) {
        for (FileSplit file : batch.files()) {
          List<Long> ids = tables.readFile(file.path());
          assertThat(ids).as("the unpublished file %s", file.path()).isNotNull();
          eventIds.addAll(ids);
        }
        publishedId = batch.checkpointId();
      }
      master.accept(
          new StreamReport.MessagesPublished(
              deployment, command.outputId(), command.attempt(), batch.checkpointId()));
    }
  }

  static StreamReport createFailure(StreamCommand.PublishMessages command, SqlState sqlState) {
    return new StreamReport.PublicationFailed(
        new DeploymentId(command.job(), command.deploymentNumber()),
        command.outputId(),
        command.attempt(),
        sqlState,
        "injected");
  }
}
