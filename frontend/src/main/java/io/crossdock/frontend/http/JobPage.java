package io.crossdock.frontend.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Filters and pages the rows of {@code system.jobs}. */
final class JobPage {
  private static final int PAGE_SIZE = 100;
  private static final Duration RECENT_FAILURE_PERIOD = Duration.ofHours(1);
  private static final List<String> SEARCHED_COLUMNS =
      List.of("job_id", "name", "kind", "user_name", "sql", "error");

  private JobPage() {}

  /**
   * Returns one page of the matching jobs, and totals over all jobs. An empty filter matches all.
   */
  static Map<String, Object> buildPage(
      List<Map<String, @Nullable Object>> jobs,
      List<Map<String, @Nullable Object>> runs,
      String state,
      String searchText,
      int pageIndex) {
    List<Map<String, @Nullable Object>> matches =
        jobs.stream()
            .map(job -> state.equals("failed") ? selectFailedRun(job, runs) : job)
            .filter(job -> matchesFilter(job, state) && containsText(job, searchText))
            .toList();
    List<Map<String, @Nullable Object>> failures =
        jobs.stream().filter(job -> hasState(job, "failed")).toList();
    Instant now = Instant.now();
    ListMultimap<Object, Map<String, @Nullable Object>> runsByJobId =
        Multimaps.index(runs, JobPage::getJobId);
    return Map.of(
        "time", now,
        "jobs", selectJobs(matches, pageIndex),
        "has_next_page",
            matches.stream().filter(job -> !isActive(job)).count() > (pageIndex + 1L) * PAGE_SIZE,
        "active_jobs", jobs.stream().filter(JobPage::isActive).toList(),
        "failed_job_names",
            failures.stream()
                .filter(job -> !isActive(job))
                .map(job -> job.get("name"))
                .filter(Objects::nonNull)
                .toList(),
        "run_numbers", findReportedRuns(matches, runsByJobId),
        "recent_failure_count",
            Stream.concat(
                    failures.stream()
                        .filter(job -> !runsByJobId.containsKey(getJobId(job)))
                        .map(JobPage::getEndTime),
                    runs.stream()
                        .filter(run -> hasState(run, "failed"))
                        .map(run -> (Instant) requireNonNull(run.get("finished_at"))))
                .filter(now.minus(RECENT_FAILURE_PERIOD)::isBefore)
                .count());
  }

  /** Returns the row of a durable job's last failed run, if a later run has another state. */
  private static Map<String, @Nullable Object> selectFailedRun(
      Map<String, @Nullable Object> job, List<Map<String, @Nullable Object>> runs) {
    Map<String, @Nullable Object> run =
        job.get("name") == null || hasState(job, "failed")
            ? null
            : runs.reversed().stream()
                .filter(other -> hasState(other, "failed") && getJobId(other).equals(getJobId(job)))
                .findFirst()
                .orElse(null);
    if (run == null) {
      return job;
    }
    Map<String, @Nullable Object> row = new HashMap<>(job);
    row.replaceAll(run::getOrDefault);
    Instant end = (Instant) requireNonNull(run.get("finished_at"));
    Instant start = run.get("started_at") instanceof Instant time ? time : end;
    row.putAll(
        Map.of(
            "submitted_at",
            start,
            "queue_ms",
            0L,
            "elapsed_ms",
            Duration.between(start, end).toMillis()));
    return row;
  }

  /** Returns, by job id, the number of the run that the row of a durable job describes. */
  private static Map<Object, Object> findReportedRuns(
      List<Map<String, @Nullable Object>> jobs,
      ListMultimap<Object, Map<String, @Nullable Object>> runsByJobId) {
    Map<Object, Object> runNumbers = new HashMap<>();
    for (Map<String, @Nullable Object> job : jobs) {
      runsByJobId.get(getJobId(job)).stream()
          .filter(run ->
              Objects.equals(run.get("state"), job.get("state"))
                  && Objects.equals(run.get("error"), job.get("error")))
          .reduce((earlier, later) -> isActive(job) ? earlier : later)
          .ifPresent(run -> runNumbers.put(getJobId(job), requireNonNull(run.get("run_number"))));
    }
    return runNumbers;
  }

  /** A scheduled or paused job has the state of its last run, and also a queue reason. */
  private static boolean matchesFilter(Map<String, @Nullable Object> job, String state) {
    return state.isEmpty()
        || hasState(job, state)
        || (state.equals("queued") && !hasState(job, "running") && job.get("queue_reason") != null);
  }

  private static Object getJobId(Map<String, @Nullable Object> row) {
    return requireNonNull(row.get("job_id"));
  }

  /** Returns a page of finished jobs, latest end first. On page 0, the active jobs precede them. */
  static List<Map<String, @Nullable Object>> selectJobs(
      List<Map<String, @Nullable Object>> jobs, int pageIndex) {
    return Stream.concat(
            jobs.stream()
                .filter(job -> pageIndex == 0 && isActive(job))
                .sorted(Comparator.comparing(JobPage::getSubmissionTime).reversed()),
            jobs.stream()
                .filter(job -> !isActive(job))
                .sorted(Comparator.comparing(JobPage::getEndTime).reversed())
                .skip((long) pageIndex * PAGE_SIZE)
                .limit(PAGE_SIZE))
        .toList();
  }

  /** A failed stream counts as active, because it can be resumed. */
  private static boolean isActive(Map<String, @Nullable Object> job) {
    return hasState(job, "queued") || hasState(job, "running") || "stream".equals(job.get("kind"));
  }

  private static boolean hasState(Map<String, @Nullable Object> job, String state) {
    return state.equals(job.get("state"));
  }

  private static boolean containsText(Map<String, @Nullable Object> job, String searchText) {
    String lowerCaseText = searchText.toLowerCase(Locale.ROOT);
    return SEARCHED_COLUMNS.stream()
        .anyMatch(column ->
            job.get(column) instanceof String text
                && text.toLowerCase(Locale.ROOT).contains(lowerCaseText));
  }

  private static Instant getSubmissionTime(Map<String, @Nullable Object> job) {
    return (Instant) requireNonNull(job.get("submitted_at"));
  }

  private static Instant getEndTime(Map<String, @Nullable Object> job) {
    return getSubmissionTime(job).plusMillis((Long) requireNonNull(job.get("elapsed_ms")));
  }
}
