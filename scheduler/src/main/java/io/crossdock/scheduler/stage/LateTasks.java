package io.crossdock.scheduler.stage;

import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.WorkloadClass;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Repeats the last running tasks of a query's stage in pieces on other workers. Either a task or
 * all its pieces are committed, whichever finish first; the others become void. A piece that has
 * finished waits for that decision. See journal/claims.md.
 */
final class LateTasks {
  /** At most one task per this many of the stage's workers is repeated. */
  private static final int WORKERS_PER_LATE_TASK = 8;

  /** A task is late after this multiple of the time at which only that many were left. */
  private static final double CLAIMED_LATE_FACTOR = 1.15;

  /** Fixed tasks end further apart, and each piece of one asks every producer. */
  private static final double FIXED_LATE_FACTOR = 1.5;

  /** Below this, the pieces would hardly finish before the task. */
  private static final long MIN_DELAY_NANOS = 30_000_000;

  /** The report of an attempt that has ended, and the holders of its replica. */
  record Finished(
      Task task,
      WorkerSlots worker,
      WorkerMessage.TaskFinished report,
      List<NodeAddress> replicaHolders) {}

  private record Race(Task original, List<Task> pieces, Map<Task, Finished> finishedPieces) {}

  private final JobSpec job;
  private final StageRun run;
  private final Map<Task, Race> racesByTask = new LinkedHashMap<>();
  private final Set<Task> repeatedTasks = new HashSet<>();

  /** The stage's elapsed time when few tasks were left, or -1. */
  private long quorumNanos = -1;

  LateTasks(JobSpec job, StageRun run) {
    this.job = job;
    this.run = run;
  }

  /** Call after commits. {@code elapsedNanos} counts from the completion of the stage's inputs. */
  void recordProgress(long elapsedNanos) {
    int uncommittedCount = run.tasks.size() - run.getCommittedCount() - racesByTask.size();
    if (uncommittedCount > run.countUsedWorkers() / WORKERS_PER_LATE_TASK
        || run.hasUnstartedTasks()) {
      quorumNanos = racesByTask.isEmpty() ? -1 : quorumNanos;
    } else if (quorumNanos < 0) {
      quorumNanos = elapsedNanos;
    }
  }

  /** Returns whether pieces have become pending. */
  boolean repeatLateTasks(long elapsedNanos, RetryBudgets budgets, int workerCount) {
    if (quorumNanos < 0
        || (double) elapsedNanos
            < (run.claims == null ? FIXED_LATE_FACTOR : CLAIMED_LATE_FACTOR) * (double) quorumNanos
                + MIN_DELAY_NANOS
        || job.workloadClass() != WorkloadClass.INTERACTIVE
        || !run.allowsSpeculation()
        || budgets.getStarvationFactor() > 1
        || !TaskDivider.allowsNewTasks(job, run)) {
      return false;
    }
    boolean hasNewPieces = false;
    for (Task task : List.copyOf(run.tasks)) {
      if (task.attempts.size() == 1
          && budgets.allowsHedges()
          && TaskDivider.isDivisible(run, task)
          && repeatedTasks.add(task)) {
        List<Task> pieces = TaskDivider.addPieces(job, run, task, workerCount);
        if (!pieces.isEmpty()) {
          startRace(new Race(task, pieces, new LinkedHashMap<>()));
          budgets.recordHedges(1);
          hasNewPieces = true;
        }
      }
    }
    return hasNewPieces;
  }

  private void startRace(Race race) {
    run.closeClaims(race.original());
    run.retriedTaskCount++;
    racesByTask.put(race.original(), race);
    for (Task piece : race.pieces()) {
      piece.markAsRerun();
      racesByTask.put(piece, race);
      repeatedTasks.add(piece);
      run.unparkTask(piece);
    }
  }

  /** Returns the reports to commit now that {@code finished} has arrived. */
  List<Finished> selectCommits(Finished finished) {
    Race race = racesByTask.get(finished.task());
    if (race == null || race.original() == finished.task()) {
      cancelRace(finished.task());
      return List.of(finished);
    }
    finished.task().isParked = true;
    race.finishedPieces().put(finished.task(), finished);
    if (race.finishedPieces().size() < race.pieces().size()) {
      return List.of();
    }
    forgetRace(race);
    run.voidTask(race.original());
    return List.copyOf(race.finishedPieces().values());
  }

  /** Records the replica if {@code attempt} is that of a piece which waits for its race. */
  void addReplicaHolder(Task task, AttemptId attempt, NodeAddress holder) {
    Race race = racesByTask.get(task);
    Finished finished = race == null ? null : race.finishedPieces().get(task);
    if (finished != null && finished.report().attempt().equals(attempt)) {
      finished.replicaHolders().add(holder);
    }
  }

  /** Ends the race that {@code task} is in, if any, in favor of its original. */
  void cancelRace(Task task) {
    Race race = racesByTask.get(task);
    if (race != null) {
      forgetRace(race);
      race.finishedPieces()
          .values()
          .forEach(finished ->
              finished
                  .worker()
                  .sendMessage(new MasterMessage.CancelTask(finished.report().attempt())));
      race.pieces().forEach(run::voidTask);
    }
  }

  /** Any failure ends the races, so that recovery sees only disjoint tasks. */
  void cancelAllRaces() {
    List.copyOf(racesByTask.keySet()).forEach(this::cancelRace);
    repeatedTasks.clear();
    quorumNanos = -1;
  }

  private void forgetRace(Race race) {
    racesByTask.remove(race.original());
    race.pieces().forEach(racesByTask::remove);
  }
}
