# A master that started with a fast clock expired table history and ran future due times

**Who found it.** An independent model-run test of clock steps at 7144cd23.

**How it showed.** A master restarted with a clock 4 days ahead. Although every worker's clock was right, a snapshot of a minute ago expired, and a nightly job ran for future days.

**Cause.** `ScheduleClock` took the master's own time as confirmed while no worker had sent a heartbeat, which is the case at every start.

**Fix.** Nothing is due or expires until a worker has reported its clock. The last reports advance with the monotonic clock while no worker is connected.
A cluster that starts without workers queues its due runs only once one joins.

**Second fix.** A worker with the same wrong clock still confirmed the time if it registered before the others, as on the master's host. Streams took their first time from the same reports.

| Option | Assessment |
| --- | --- |
| Wait for more workers after every start | Delays the due runs and streams of each restart, and still misses slower workers |
| Log the number of workers, and wait for half of them | A restart beside failed workers stalls for no reason |
| **Log the number and the time** | Only a time far beyond the logged one needs half of the workers |

From cluster version 5, the leader logs both once a minute. `WorkerClockQuorum` ignores a clock that is over 3 minutes ahead of the last known time until half of that number are, or until the others have been absent for 2 minutes.
It also covers a restart of the workers with the right clocks. Backups omit the record, because a restored cluster can be smaller.
Cost: after a downtime of over 2 minutes, due times, expiry and streams wait up to 2 minutes if fewer than half of the workers return.
The first timeout was 5 minutes. An independent model-run test showed that it broke the 3 minutes in which streams must resume, and that the master logged no reason.
If the master and half of the workers have the same wrong time, most clocks agree, and nothing distinguishes that from a downtime.

**Test.** `ScheduleClockTest.startsUnconfirmedAndKeepsTheTimeOfWorkersThatHaveLeft` and `WorkerClockQuorumTest`.
