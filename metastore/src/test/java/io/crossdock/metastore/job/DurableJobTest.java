package io.crossdock.metastore.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurableJobTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Europe/Berlin",
        "America/New_York",
        "America/Santiago",
        "America/Havana",
        "Africa/Cairo",
        "Australia/Lord_Howe"
      })
  void dailyScheduleIsDueOnceOnEveryDay(String zoneName) {
    ZoneId zone = ZoneId.of(zoneName);
    for (int hour : new int[] {0, 1, 2, 3, 23}) {
      for (int minute : new int[] {0, 15, 45}) {
        CronSchedule schedule = new CronSchedule("%d %d * * *".formatted(minute, hour), zoneName);
        List<Instant> expected =
            LocalDate.of(2027, 1, 1)
                .datesUntil(LocalDate.of(2028, 1, 1))
                .map(date -> date.atTime(hour, minute).atZone(zone).toInstant())
                .toList();
        assertThat(Stream.iterate(expected.getFirst(), schedule::getNextDueTime).limit(365))
            .as("%s", schedule)
            .containsExactlyElementsOf(expected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-03-27T22:30:00Z", "2027-10-30T22:30:00Z"})
  void frequentSchedulesKeepTheirIntervalAcrossAClockChange(Instant start) {
    Map.of("30 * * * *", 60, "*/10 * * * *", 10, "* * * * *", 1)
        .forEach((expression, intervalMinutes) -> {
          CronSchedule schedule = new CronSchedule(expression, "Europe/Berlin");
          assertThat(Stream.iterate(start, schedule::getNextDueTime).limit(300))
              .as(expression)
              .containsExactlyElementsOf(
                  Stream.iterate(start, time -> time.plus(Duration.ofMinutes(intervalMinutes)))
                      .limit(300)
                      .toList());
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SUN-THU | 3 4 5 6 7",
        "sun-sat | 2 3 4 5 6",
        "FRI-SUN | 2 3 8 9 10",
        "SUN-SUN | 3 10 17 24 31",
        "sun-7 | 3 10 17 24 31",
        "WED,Sun-1 | 3 4 6 10 11"
      })
  void weekdayRangeCanIncludeSunday(String weekdays, String expectedDays) {
    CronSchedule schedule = new CronSchedule("0 6 * * " + weekdays, "UTC");
    assertThat(
            Stream.iterate(Instant.parse("2027-01-02T00:00:00Z"), schedule::getNextDueTime)
                .skip(1)
                .limit(5)
                .map(time -> String.valueOf(time.atZone(ZoneOffset.UTC).getDayOfMonth())))
        .containsExactly(expectedDays.split(" "));
  }

  @Test
  void everyFailedBackfillIsReportedUntilItSucceeds() {
    Instant now = Instant.EPOCH;
    DurableJob job =
        new DurableJob(
            "id",
            "load",
            "admin",
            "SELECT 1",
            SessionSettings.DEFAULTS,
            now,
            null,
            null,
            List.of(),
            null,
            false);
    for (int day = 0; day < 1_000; day++) {
      job =
          runBackfill(
              job,
              now.plus(Duration.ofDays(day)),
              new QueryException(SqlState.DIVISION_BY_ZERO, "failed"));
    }
    DurableJob failedJob = job;
    assertThatThrownBy(() -> runBackfill(failedJob, now.minusSeconds(1), null))
        .hasMessageContaining("1000 failed backfills");
    int repeatedCount = 0;
    for (; !job.listFailedBackfills().isEmpty(); repeatedCount++) {
      job = runBackfill(job, job.listFailedBackfills().getFirst().scheduledTime(), null);
    }
    assertThat(repeatedCount).isEqualTo(1_000);
  }

  private static DurableJob runBackfill(
      DurableJob job, Instant time, @Nullable QueryException failure) {
    DurableJob queued = job.withNewRun(time, true, time);
    return queued.withRun(queued.runs().getLast().withOutcome(failure, JobCounters.ZERO, time));
  }

  @Test
  void resumptionByASlowClockRepeatsNoDueTime() {
    CronSchedule schedule = new CronSchedule("* * * * *", "UTC");
    Instant dueTime = Instant.parse("2026-03-27T12:00:00Z");
    Instant slowTime = dueTime.minus(Duration.ofMinutes(10));
    DurableJob job =
        new DurableJob(
                "id",
                "load",
                "admin",
                "SELECT 1",
                SessionSettings.DEFAULTS,
                dueTime,
                schedule,
                dueTime,
                List.of(),
                null,
                false)
            .withDueRun(dueTime)
            .withNewRun(dueTime.plus(Duration.ofDays(1)), true, dueTime)
            .withTrigger(schedule, null, true, slowTime)
            .withTrigger(schedule, null, false, slowTime);
    assertThat(job.nextDueTime()).isEqualTo(dueTime.plusSeconds(60));
  }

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
            List.of(),
            null,
            false);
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

  @Test
  void pauseAndNewScheduleKeepTheDueTimesThatHavePassed() {
    CronSchedule minutely = new CronSchedule("* * * * *", "UTC");
    DurableJob job =
        new DurableJob(
            "id",
            "load",
            "admin",
            "SELECT 1",
            SessionSettings.DEFAULTS,
            Instant.EPOCH,
            minutely,
            Instant.ofEpochSecond(60),
            List.of(),
            null,
            false);
    Instant now = Instant.ofEpochSecond(130);
    for (DurableJob changed :
        List.of(
            job.withTrigger(minutely, null, true, now),
            job.withTrigger(new CronSchedule("0 * * * *", "UTC"), null, false, now),
            job.withTrigger(null, "other", false, now))) {
      assertThat(changed.getUnfinishedRuns())
          .extracting(run -> run.scheduledTime().getEpochSecond())
          .containsExactly(60L, 120L);
    }
    assertThat(job.withTrigger(minutely, null, false, now)).isEqualTo(job);

    DurableJob overdue = job.withTrigger(minutely, null, true, Instant.ofEpochSecond(86_400));
    assertThat(overdue.getUnfinishedRuns()).hasSize(DurableJob.MAX_UNFINISHED_RUNS);
    assertThat(overdue.runs().getLast().error())
        .contains("from 1970-01-01T16:41:00Z to 1970-01-02T00:00:00Z");
  }
}
