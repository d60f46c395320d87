package io.crossdock.streaming.checkpoint;

import static io.crossdock.streaming.checkpoint.CheckpointSimulation.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestartThrottleTest {
  private final InMemoryMetadataLog log = new InMemoryMetadataLog();
  private Duration time = Duration.ZERO;
  private Duration timePerRead = Duration.ZERO;
  private final RestartThrottle throttle =
      new RestartThrottle(
          log,
          new Ticker() {
            @Override
            public long read() {
              time = time.plus(timePerRead);
              return time.toNanos();
            }
          });

  @BeforeEach
  void createJob() {
    log.update(CheckpointSimulation::createJob);
  }

  @Test
  void seriesOfStatementsWaitsForACheckpoint() {
    starveJob();
    assertThat(tryRestartJob()).isFalse();
    log.update(transaction ->
        transaction.put(
            StreamCatalog.PROGRESS,
            JOB_ID,
            new JobProgress(2, 0, 0, new CheckpointSummary(1, 0, 0, 0, 0, 0, null))));
    starveJob();
    assertThat(tryRestartJob()).isFalse();
  }

  @Test
  void statementsContinueAfterTheTimeout() {
    starveJob();
    timePerRead = RestartThrottle.WAIT_TIMEOUT;
    assertThat(tryRestartJob()).isTrue();
    timePerRead = Duration.ZERO;
    assertThat(tryRestartJob()).isTrue();
  }

  @Test
  void secondStatementDoesNotWait() {
    assertThat(tryRestartJob()).isTrue();
    time = Duration.ofHours(1);
    assertThat(tryRestartJob()).isTrue();
  }

  @Test
  void stoppedOutputsDelayNoStatement() {
    starveJob();
    log.update(transaction ->
        transaction
            .list(StreamCatalog.OUTPUTS)
            .forEach((id, output) ->
                transaction.put(
                    StreamCatalog.OUTPUTS,
                    id,
                    output.withStatus(StreamOutput.Status.PAUSED, null))));
    assertThat(tryRestartJob()).isTrue();
  }

  private void starveJob() {
    for (int second = 0; second < RestartThrottle.MAX_STARVATION.toSeconds(); second++) {
      assertThat(tryRestartJob()).isTrue();
      time = time.plusSeconds(1);
    }
  }

  /** Returns false instead of waiting. */
  private boolean tryRestartJob() {
    Cancellation cancellation = new Cancellation();
    cancellation.cancel(new QueryException(SqlState.QUERY_CANCELED, "the statement waits"));
    try {
      throttle.waitForRestart(JOB_ID, cancellation);
    } catch (QueryException _) {
      return false;
    }
    log.update(transaction -> StreamJobs.advanceEpoch(transaction, JOB_ID));
    return true;
  }
}
