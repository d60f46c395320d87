package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.TaskMetrics;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StageWorkersTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long ORIGIN_NANOS = -7 * SECOND_NANOS;

  private static StageWorkers createWorkers(String jobId) {
    return new StageWorkers(jobId, Instant.EPOCH, ORIGIN_NANOS);
  }

  /** Adds an attempt of one second, half of it CPU time. */
  private static void addAttempt(
      StageWorkers workers, int stageId, String workerName, long rowCount, long endSeconds) {
    workers.addAttempt(
        stageId,
        workerName,
        new TaskMetrics(rowCount, 2, 30, 4, SECOND_NANOS / 2, SECOND_NANOS / 4, SECOND_NANOS),
        ORIGIN_NANOS + endSeconds * SECOND_NANOS);
  }

  @Test
  void sumsTheAttemptsOfOneWorkerInOneStage() {
    StageWorkers workers = createWorkers("job");
    addAttempt(workers, 0, "w1", 100, 3);
    addAttempt(workers, 0, "w1", 50, 9);
    addAttempt(workers, 1, "w1", 7, 12);

    assertThat(workers.listRows()).hasSize(2);
    assertThat(workers.listRows(0))
        .containsExactly(
            new StageWorkerRow(
                "job",
                0,
                "w1",
                2,
                150,
                4,
                60,
                8,
                1000,
                500,
                Instant.ofEpochSecond(2),
                Instant.ofEpochSecond(9)));
  }

  @Test
  void tailComparesTheLastWorkerWithTheMedian() {
    StageWorkers workers = createWorkers("job");
    for (int number = 1; number <= 20; number++) {
      addAttempt(workers, 0, "w" + number, 100, number);
    }
    addAttempt(workers, 0, "w3", 200, 60);

    assertThat(StageTail.summarizeWorkers(workers.listRows(0)))
        .isEqualTo(
            new StageTail(
                20,
                Instant.EPOCH,
                Instant.ofEpochSecond(11),
                Instant.ofEpochSecond(19),
                Instant.ofEpochSecond(60),
                "w3",
                3.0,
                2.0));
    assertThat(StageTail.summarizeWorkers(workers.listRows(1)).finishedAt()).isNull();
  }

  @Test
  void historyIsBoundedOnManyWorkersAndKeepsSlowJobs() {
    StageWorkerHistory history = new StageWorkerHistory();
    for (int jobNumber = 0; jobNumber < 50; jobNumber++) {
      StageWorkers workers = createWorkers("job" + jobNumber);
      for (int number = 0; number < 3000; number++) {
        addAttempt(workers, number % 3, "w" + number / 3, 1, 1);
      }
      history.addJob(workers.listRows(), /* isFailedOrSlow= */ jobNumber == 0);
    }

    List<StageWorkerRow> rows = history.listRows();
    assertThat(rows).hasSize(4 * 3000);
    assertThat(rows.stream().map(StageWorkerRow::jobId).distinct())
        .containsExactly("job0", "job47", "job48", "job49");
  }
}
