# A master that started with a fast clock expired table history and ran future due times

**Who found it.** An independent model-run test of clock steps at 7144cd23.

**How it showed.** A master restarted with a clock 4 days ahead. Although every worker's clock was right, a snapshot of a minute ago expired, and a nightly job ran for future days.

**Cause.** `ScheduleClock` took the master's own time as confirmed while no worker had sent a heartbeat, which is the case at every start.

**Fix.** Nothing is due or expires until a worker has reported its clock. The last reports advance with the monotonic clock while no worker is connected.
A cluster that starts without workers queues its due runs only once one joins.

**Test.** `ScheduleClockTest.startsUnconfirmedAndKeepsTheTimeOfWorkersThatHaveLeft`.
