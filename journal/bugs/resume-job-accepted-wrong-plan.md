# A plain `RESUME JOB` accepted a wrong plan, and other wrong plans kept running

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** The changelog told operators to resume all failed outputs after an upgrade. That also continued the views that the upgrade had stopped, which were then wrong without an error. Views with `N'a '`, `try_cast` of NaN, a falling `now()` or `1.00` for `1` were never stopped.

**Cause.** The stop was only a status and a message. The other constructs had only a line in the changelog.

**Fix.** `PlanDefect` records the cause, and only `FORCE` removes it. The error text could not serve: `PAUSE JOB` clears it. The check runs once more, for all outputs, because a resumed one left no trace.
It also compares string operands and constant columns with today's plan, and finds time filters that ignore a fall. Table sinks skip the constant columns, because their conversions look the same.

With real views of 5caccb41, the comparison of plans missed `length(N'a ')`, which is folded, and `nullif('a ', v)`, whose literal is unchanged. Those and the corrected functions are found by their text or call, and only
in a log below cluster version 5, or in a view whose start offsets lack a component of that version. Nothing else shows which release planned an output. In 5caccb41, only a lateral `VALUES` padded its literal; the set operations that were tried did not. Of 22 views, the check stopped the 10 with such a construct, and the other 12 equalled their queries.
A new output whose plan cannot follow a fall is 0A000.

**Test.** `InvalidStoredQueryTest`, `StoredConversionsTest` and `FallingThresholdTest.refusesAFallBeforeALookup`.
