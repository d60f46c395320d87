# Shorter jobs starved older ones

**Who found it.** A model-run repetition of the test suite at 39e6f95, at a load average above 300.

**How it showed.** Table writes of the fault scenarios exceeded the clients' 90 s, some before any fault. `WORKER_PARTITIONS` on
3 shared CPUs reproduced it: a self-join that had used 0.8 s of CPU and an `UPDATE` with 0.3 s were cancelled after 90 s.
In `system.tasks`, their tasks were runnable for 24 s and got 40 ms.

**Cause.** Within a class, a worker always ran the job with the least CPU time. On a saturated worker, closed-loop clients always
supply a job with less. The starved tasks kept their slots and memory. In addition, all table writes shared the batch class's 20%.
The congestion windows and the lag throttle were not involved in that run.

**Fix.** The oldest runnable job of a class earns credit: a quarter of the queries' time, or half of the batch jobs'. A batch job
also competes as a query for its first 250 ms on a worker. Over the same two faults, the slowest statement then took 45 s.
The first version had one credit per class. Younger jobs spent it while a scan of 550 small tasks waited for its next task, so it
is now per job.

`WORKER_CRASHES`, `MASTER_PARTITIONS` and `BLOB_STORE_FAULTS` then passed on 8 shared CPUs, with no write over 29 s. The margin of the first is still small:
its read of the ledger has one task per write, and took 75 s for about 550 of them on two workers, beside a build. That read was not traced.

**Cost.** On a worker that short queries saturate, a long query now takes a quarter of their time. The `runaway-query` benchmark
was not repeated.

**Test.** `RunQueueTest`: `oldestJobAdvancesWhileShortJobsKeepArriving`, `oldestJobIncursNoDebtBetweenItsTasks` and
`shortWritesAdvanceBeyondTheShareOfBatchJobs`. `saturatedClassesGetTheirMinimumShares` has the same bounds, but its batch job starts at 250 ms.

## The jobs behind the oldest

**Who found it.** A model-run reading of [the suite's margins](../ci-margins.md#the-slowest-query-of-worker_partitions): two self-joins on the only worker took 55 and 72 s.

**Cause.** With that workload on one worker, `system.tasks` showed the self-join runnable throughout, with no spill and no wait for memory or input. All queries above the shortest
shared one quarter of the class's time, one after another. Behind a runaway query, a second one got none.

**Fix.** Each job has a deadline, 5 s ahead. It approaches while the job has a runnable task, and recedes by four times the CPU time that the job gets. The job furthest past it earns
another 40% of the queries' time, or 25% of the batch jobs'. A larger share for the oldest was rejected, because a runaway query would take it.

**Result.** `RemoteCheck` ran for 60 s on one worker, once with each version, at load averages of 174 and 220 on 32 cores. The slowest self-join took 25.0 and 20.6 s, and the
slowest other query 19.8 and 11.3 s. In one full test run of `a195f1c7`, the slowest self-join of `WORKER_PARTITIONS` took 49 s, against the earlier 72 s.

**Cost.** None until a job has waited for 5 s. Then the shortest queries keep 35% of the class's time instead of 75%.

**Test.** `RunQueueTest.jobsBehindTheOldestGetAQuarterOfACoreAfterFiveSeconds`, and the three tests after it.
