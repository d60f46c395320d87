package io.crossdock.worker.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.vector.SqlState;
import java.nio.file.NoSuchFileException;
import org.junit.jupiter.api.Test;

class TaskFailuresTest {
  @Test
  void missingFileIsRetriedOnAnotherWorkerAndKeepsItsSqlState() {
    String path = "/warehouse/t/data/0.parquet";
    TaskFailed report =
        TaskFailures.createReport(
            new AttemptId("query", 1, 0, 0, 0),
            ParquetFormatException.describeFailure(path, new NoSuchFileException(path)),
            _ -> false,
            new TaskMetrics(0, 0, 0, 0, 0, 0, 0));
    assertThat(report)
        .extracting(TaskFailed::kind, TaskFailed::sqlState)
        .containsExactly(FailureKind.WORKER_ERROR, SqlState.UNDEFINED_FILE);
  }
}
