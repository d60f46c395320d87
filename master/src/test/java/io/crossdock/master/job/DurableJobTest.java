package io.crossdock.master.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.SessionSettings;
import io.crossdock.rpc.RecordCodec;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class DurableJobTest {
  @Test
  void missedDueTimesBecomeRunsInOrderAcrossADaylightSavingChange() {
    CronSchedule schedule = new CronSchedule("0 4 * * *", "Europe/Berlin");
    Instant createdAt = Instant.parse("2026-03-27T12:00:00Z");
    DurableJob job =
        new DurableJob(
            "id",
            "nightly",
            "admin",
            "SELECT 1",
            SessionSettings.DEFAULTS,
            createdAt,
            schedule,
            schedule.getNextDueTime(createdAt),
            List.of());
    for (int i = 0; i < 3; i++) {
      job =
          RecordCodec.decode(
              RecordCodec.encode(job.withDueRun(Instant.parse("2026-04-01T00:00:00Z"))),
              DurableJob.class);
    }
    assertThat(job.runs())
        .extracting(run -> run.scheduledTime().toString())
        .containsExactly("2026-03-28T03:00:00Z", "2026-03-29T02:00:00Z", "2026-03-30T02:00:00Z");
  }
}
