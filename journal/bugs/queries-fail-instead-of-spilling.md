# Three query forms fail instead of spilling

**Who found it.** The project's own record. An independent model-run test of overload reproduced it at 39e6f95.

**How it showed.** On 256 MB workers, 53200 ended a percentile whose input is underestimated, a window partition whose wide rows
start after its spill, and `nth_value` with a variable offset over an unbounded frame.

**Cause.** By reading: the planner chooses a percentile's plan from its estimate, and the in-memory form cannot spill one group.
The two windows keep the rows that they need in memory.

**Fix.** Open, and no fix was tried. Each form needs its own change to an operator's spilling.

**Test.** `WorkerLimitsTest.percentileOfUnderestimatedInputSpills` is an expected failure. The two windows have no test, because
each takes 60 s to fail.
