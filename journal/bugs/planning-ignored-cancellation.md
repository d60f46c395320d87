# Planning ignored timeouts and cancellation

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** A join of 500 tables with a `statement_timeout` of 3 s had no reply after 40 s. So had 26 nested `row(r, r)`.

**Cause.** The `sql` module checked no cancellation, and a row type could be exponential in the text.

**Fix.** Sessions and runs pass their cancellation to `PlanningGuard`, which the planner's recursions call. The checks are in the `sql` module
and not in the plan's traversal methods, because the scheduler calls those for other jobs on the same thread. A row has at most 100,000 nested fields.
A function call on constants sees the same `CancellationCheck` as [a call on a worker](long-quantum-blocks-worker.md).

**Test.** `PlanningCancellationTest`.
