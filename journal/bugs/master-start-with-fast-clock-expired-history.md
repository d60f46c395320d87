# A master that started with a fast clock expired table history and ran future due times

**Who found it.** An independent model-run test of clock steps at 7144cd23.

**How it showed.** A master restarted with a clock 4 days ahead. Although every worker's clock was right, a snapshot of a minute ago expired, and a nightly job ran for future days.

**Cause.** `ScheduleClock` took the master's own time as confirmed while no worker had sent a heartbeat, which is the case at every start.

**Fix.** Nothing is due or expires until a worker has reported its clock. The last reports advance with the monotonic clock while no worker is connected.
A cluster that starts without workers queues its due runs only once one joins.

**Open.** If a worker with the same wrong clock registers before the others, as on the master's host, it confirms the time. The master does not know how many workers will follow,
and cannot tell this start from one after a real downtime. A fixed wait for more workers would delay the due runs after every start, and still miss slower workers.

**Test.** `ScheduleClockTest.startsUnconfirmedAndKeepsTheTimeOfWorkersThatHaveLeft`.
