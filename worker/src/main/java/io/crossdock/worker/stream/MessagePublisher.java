package io.crossdock.worker.stream;

import io.crossdock.connectors.kafka.TopicPublisher;
import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.protocol.stream.MessageBatch;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.Failures;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.TaskFailures;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to publish the committed batches of a Kafka sink, with its own thread and producer. A
 * batch always yields the same messages in the same order, so any publisher can continue where
 * Kafka's progress record ends. Thread-safe.
 */
final class MessagePublisher implements AutoCloseable {
  /** A larger batch takes several transactions, each far shorter than Kafka's timeout. */
  private static final long MAX_TRANSACTION_BYTES = 16 << 20;

  private static final long MAX_TRANSACTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LocalDeployment deployment;
  private final BlockingQueue<StreamCommand.PublishMessages> commands = new LinkedBlockingQueue<>();
  private final StreamCommand.PublishMessages first;
  private final Thread thread;
  private volatile boolean isClosed;

  MessagePublisher(LocalDeployment deployment, StreamCommand.PublishMessages first) {
    this.deployment = deployment;
    this.first = first;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("kafka-publisher-" + first.outputId())
            .start(this::runCommands);
  }

  int getAttempt() {
    return first.attempt();
  }

  void postCommand(StreamCommand.PublishMessages command) {
    commands.add(command);
  }

  /** Stops without waiting for the thread. */
  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }

  /** Runs until a failure leaves the outcome of a transaction unknown. */
  private void runCommands() {
    TopicTarget topic = first.topic();
    SecretCipher cipher = new SecretCipher(deployment.getWorker().config().nodeSecret());
    try (TopicPublisher publisher =
        new TopicPublisher(topic.withConnection(cipher.decryptOptions(topic.connection())))) {
      TopicPublisher.Progress progress = publisher.takeOver();
      checkProgress(first, progress);
      for (StreamCommand.PublishMessages command = first; !isClosed; command = commands.take()) {
        for (MessageBatch batch : command.batches()) {
          long publishedCount =
              batch.checkpointId() == progress.checkpointId() ? progress.messageCount() : 0;
          if (batch.checkpointId() >= progress.checkpointId() && publishedCount != Long.MAX_VALUE) {
            progress = publishBatch(publisher, command, batch, publishedCount);
          }
          reportProgress(batch.checkpointId());
        }
      }
    } catch (RuntimeException
        | ExecutionException
        | InterruptedException
        | LinkageError
        | StackOverflowError e) {
      if (!isClosed) {
        QueryException error =
            e instanceof KafkaException failure
                ? TopicPublisher.describeFailure(topic, failure)
                : deployment.classifyMissingFile(TaskFailures.toQueryException(Failures.unwrap(e)));
        deployment.sendReport(
            new StreamReport.PublicationFailed(
                deployment.getId(),
                first.outputId(),
                first.attempt(),
                error.getSqlState(),
                error.getMessage()));
      }
    }
  }

  private void reportProgress(long checkpointId) {
    deployment.sendReport(
        new StreamReport.MessagesPublished(
            deployment.getId(), first.outputId(), first.attempt(), checkpointId));
  }

  /**
   * Throws 55000 unless {@code progress} is that of the last published batch, or of one in {@code
   * command}.
   */
  private static void checkProgress(
      StreamCommand.PublishMessages command, TopicPublisher.Progress progress) {
    boolean isKnown =
        (progress.checkpointId() == command.publishedId()
                && progress.messageCount() == Long.MAX_VALUE)
            || command.batches().stream()
                .anyMatch(batch ->
                    batch.checkpointId() == progress.checkpointId()
                        && getName(batch).equals(progress.batchName()));
    if (!isKnown) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s, which has published checkpoint %d, whereas topic \"%s\" records checkpoint %d: Kafka has lost records, or another copy of the cluster has published; RESUME JOB ... SKIP MISSING OFFSETS accepts missing or repeated messages"
              .formatted(
                  TopicTarget.PROGRESS_ERROR,
                  command.publishedId(),
                  command.topic().progressTopic(),
                  progress.checkpointId()));
    }
  }

  /** Returns the progress after {@code batch}. */
  private TopicPublisher.Progress publishBatch(
      TopicPublisher publisher,
      StreamCommand.PublishMessages command,
      MessageBatch batch,
      long publishedCount)
      throws InterruptedException, ExecutionException {
    PlanNode plan = MessagePlans.createPlan(command.topic(), batch);
    try (TaskContext context = deployment.createContext(WorkloadClass.STREAM, command.context());
        SharedJoinBuilds builds = new SharedJoinBuilds(context::createReservation);
        SourceOperator messages =
            SplitOperatorFactory.createSource(
                plan,
                List.of(SplitOperatorFactory.BoundScan.ofFiles(plan, batch.files())),
                deployment.getWorker(),
                builds,
                context,
                _ -> {})) {
      long messageCount = 0;
      long transactionBytes = 0;
      long commitNanos = System.nanoTime();
      for (RowBatch rows = readRows(messages); rows != null; rows = readRows(messages)) {
        for (int row = Math.clamp(publishedCount - messageCount, 0, rows.rowCount());
            row < rows.rowCount();
            row++) {
          publisher.sendMessage(
              readBytes(rows.getColumn(0), row), readBytes(rows.getColumn(1), row));
          transactionBytes += rows.getRowBytes(row);
          if (transactionBytes > MAX_TRANSACTION_BYTES
              || System.nanoTime() - commitNanos > MAX_TRANSACTION_NANOS) {
            publisher.commitMessages(
                new TopicPublisher.Progress(
                    batch.checkpointId(), getName(batch), messageCount + row + 1));
            reportProgress(batch.checkpointId() - 1);
            transactionBytes = 0;
            commitNanos = System.nanoTime();
          }
        }
        messageCount += rows.rowCount();
      }
    }
    TopicPublisher.Progress progress =
        new TopicPublisher.Progress(batch.checkpointId(), getName(batch), Long.MAX_VALUE);
    publisher.commitMessages(progress);
    return progress;
  }

  /** Returns null at the end. */
  private static @Nullable RowBatch readRows(SourceOperator source)
      throws InterruptedException, ExecutionException {
    while (!source.isFinished()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      CompletableFuture<?> blocker = source.getBlockingFuture();
      if (blocker != null && blocker.state() != Future.State.SUCCESS) {
        blocker.get();
        continue;
      }
      RowBatch rows = source.pollOutput();
      if (rows != null) {
        return rows;
      }
    }
    return null;
  }

  private static byte @Nullable [] readBytes(ColumnVector column, int row) {
    return column.isNull(row)
        ? null
        : ((BytesVector) column.getBase()).getBytes(column.getBaseIndex(row));
  }

  /** The name of each file is random. */
  private static String getName(MessageBatch batch) {
    String path = batch.files().getFirst().path();
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
