package io.crossdock.worker;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SegmentFeed;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentLostException;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment.ProducerRange;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.protocol.WorkerMessage.InputLost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commit lists of one deployment of a stage, which grow while its tasks run. Thread-safe. */
final class StageCommits {
  /** The commits of one input stage. */
  private static final class Input {
    @Nullable TaskCommit[] commits;

    /** The task indexes in the order of their first commits. */
    final List<Integer> arrivals = new ArrayList<>();

    /** Includes the outputs that have been replaced. */
    final Map<SegmentId, Integer> taskIndexes = new HashMap<>();

    Input(int taskCount) {
      commits = new TaskCommit[taskCount];
    }

    void addCommit(TaskCommit commit) {
      if (commits[commit.taskIndex()] == null) {
        arrivals.add(commit.taskIndex());
      }
      commits[commit.taskIndex()] = commit;
      if (commit.output() != null) {
        taskIndexes.put(commit.output().id(), commit.taskIndex());
      }
    }

    @Nullable SegmentRef getOutput(int taskIndex) {
      return requireNonNull(commits[taskIndex]).output();
    }
  }

  private record Producer(int stageId, int taskIndex) {}

  private final StartStage deployment;
  private final Consumer<InputLost> reportSender;
  private final Map<Integer, Input> inputs = new HashMap<>();

  /**
   * By attempt, the producer whose output it has reported as lost. An attempt reports one at a
   * time, so that a reader that is cut off from its peers does not have all their outputs
   * recomputed.
   */
  private final Map<AttemptId, Producer> awaitedProducers = new HashMap<>();

  private CompletableFuture<Boolean> changeFuture = new CompletableFuture<>();
  private volatile boolean isAwaitingCommits;

  /** {@code reportSender} must not block. */
  StageCommits(StartStage deployment, Consumer<InputLost> reportSender) {
    this.deployment = deployment;
    this.reportSender = reportSender;
    deployment
        .inputs()
        .forEach((stageId, list) -> {
          Input input = new Input(list.taskCount());
          list.commits().forEach(input::addCommit);
          inputs.put(stageId, input);
        });
    updateWaitState();
  }

  StartStage getDeployment() {
    return deployment;
  }

  /** Returns whether a task of an input stage must finish before this stage's tasks can. */
  boolean isAwaitingCommits() {
    return isAwaitingCommits;
  }

  void addCommits(int inputStageId, int taskCount, List<TaskCommit> commits) {
    CompletableFuture<Boolean> completed;
    synchronized (this) {
      Input input = getInput(inputStageId);
      if (taskCount > input.commits.length) {
        input.commits = Arrays.copyOf(input.commits, taskCount);
      }
      for (TaskCommit commit : commits) {
        input.addCommit(commit);
        awaitedProducers.values().removeIf(new Producer(inputStageId, commit.taskIndex())::equals);
      }
      updateWaitState();
      completed = changeFuture;
      changeFuture = new CompletableFuture<>();
    }
    completed.complete(true);
  }

  /** Forgets the report of an attempt that has ended. */
  synchronized void removeAttempt(AttemptId attempt) {
    if (awaitedProducers.remove(attempt) != null) {
      updateWaitState();
    }
  }

  /**
   * Returns the output of each task of {@code producers} once, for one reader of {@code attempt}.
   */
  SegmentFeed openFeed(AttemptId attempt, int inputStageId, ProducerRange producers) {
    return new Feed(attempt, inputStageId, producers);
  }

  private Input getInput(int stageId) {
    return requireNonNull(
        inputs.get(stageId),
        () ->
            "stage %d has no commit list for input stage %d"
                .formatted(deployment.stage().id(), stageId));
  }

  private void updateWaitState() {
    isAwaitingCommits =
        !awaitedProducers.isEmpty()
            || inputs.values().stream()
                .anyMatch(input -> input.arrivals.size() < input.commits.length);
  }

  private final class Feed implements SegmentFeed {
    private final AttemptId attempt;
    private final int stageId;
    private final Input input;
    private final ProducerRange producers;
    private int arrivalIndex;
    private int takenTaskCount;

    Feed(AttemptId attempt, int stageId, ProducerRange producers) {
      this.attempt = attempt;
      this.stageId = stageId;
      this.producers = producers;
      input = getInput(stageId);
    }

    @Override
    public List<SegmentRef> pollSegments() {
      List<SegmentRef> segments = new ArrayList<>();
      synchronized (StageCommits.this) {
        while (arrivalIndex < input.arrivals.size()) {
          int taskIndex = input.arrivals.get(arrivalIndex++);
          if (taskIndex >= producers.first() && taskIndex < producers.end()) {
            takenTaskCount++;
            SegmentRef output = input.getOutput(taskIndex);
            if (output != null) {
              segments.add(output);
            }
          }
        }
      }
      return segments;
    }

    @Override
    public boolean isExhausted() {
      synchronized (StageCommits.this) {
        return producers.first() + takenTaskCount
            == Math.min(producers.end(), input.commits.length);
      }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A repeated commit asks the reader to try again.
    public @Nullable SegmentRef findReplacement(SegmentRef segment, SegmentLostException cause) {
      synchronized (StageCommits.this) {
        int taskIndex = requireNonNull(input.taskIndexes.get(segment.id()));
        SegmentRef current = input.getOutput(taskIndex);
        if (current == null) {
          throw cause;
        } else if (current != segment) {
          return current;
        } else if (awaitedProducers.putIfAbsent(attempt, new Producer(stageId, taskIndex))
            != null) {
          return null;
        }
        updateWaitState();
      }
      reportSender.accept(new InputLost(attempt, segment, requireNonNull(cause.getMessage())));
      return null;
    }

    @Override
    public boolean isSuperseded(SegmentRef segment) {
      synchronized (StageCommits.this) {
        SegmentRef current = input.getOutput(requireNonNull(input.taskIndexes.get(segment.id())));
        return !segment.holders().isEmpty()
            && (current == null || current.holders().indexOf(segment.holders().getFirst()) != 0);
      }
    }

    @Override
    public CompletableFuture<?> getChangeFuture() {
      synchronized (StageCommits.this) {
        return changeFuture;
      }
    }
  }
}
