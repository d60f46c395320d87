# Stages of finished jobs, and progress of running ones

The web UI had no stages for a finished job, and showed 0 ms of CPU for a cross join after 167 s, because a master counts a task only when it ends.

- **A second table.** `system.stages` is documented to have active jobs only, so ended ones are in `system.finished_stages`.
- **Rows are built by the scheduler's timer.** The end of a job only enqueues its coordinator. Keeping coordinators until someone reads them
  would retain their plans and splits. A query's path gains one clock read and one loop over its stages per event; that cost was not measured.
- **Progress comes from `system.tasks`,** which the page requests only while it lists an unfinished job. Counters in heartbeats would cost
  traffic with no page open. So `system.jobs` and `system.stages` still count ended attempts only.
- **Retention needed an access rule.** A stage within a view counts the rows that the view hides. That was visible only during a query, and
  a history would have made it exact and repeatable. Stages now follow the rule of `EXPLAIN ANALYZE`: `SELECT` on every scanned table.
- **Failures have their own quota.** After 5,200 short queries, an earlier failed query and its stages were still listed.

The layout was checked with 200 workers against a mock of the API, not a cluster. It showed that a wide stage table pushed Cancel off the screen.
