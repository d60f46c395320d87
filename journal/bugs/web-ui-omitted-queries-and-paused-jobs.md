# The web UI omitted the queries of recursions and scripts, running operators and paused jobs

**Who found it.** An independent model-run browser test at 5caccb41.

**How it showed.** A recursive query that the master evaluates had no row while it ran, and afterwards 108 ms for its 12 s. One that read a table changed its id with each iteration. A script showed only
its last statement's stages. A running or cancelled join had no operator times, a stage showed "0 of 3" tasks with "6 running", and operators had more "CPU" than their stage. A paused job showed as `succeeded`.

**Cause.** A statement's row was that of its latest job. Only a finished attempt reported its operators. `system.tasks` has a row per driver. An operator's time is elapsed time, which includes that of a descheduled thread.
The page read `queue_reason` only for scheduled jobs.

**Fix.** A statement gets its row and id when its planning first evaluates a query, and the ids of its jobs start with that id. The page shows each query of a run. Heartbeats carry the operators' metrics, in a component
that the message already had. The page counts tasks, calls the operators' time "busy", and shows a pause beside the last run's state.

**Test.** `check_recursive_queries`, `check_scheduled_script` and `check_running_job` of the browser client in `HttpEndpointsTest`. All three failed before.
