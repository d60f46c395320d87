# A short clock step ran future due times early

**Who found it.** An independent model-run test of operations at 5caccb41.

**How it showed.** A master's clock was an hour ahead for 10 s. A job ran for the next 59 minutes on incomplete data, and then not at all for an hour.

**Cause.** The scheduler compared the next due time with the wall clock.

**Fix.** `ScheduleClock` applies the rule of streams: a step counts after 5 minutes, and as far as the workers' clocks confirm it. A real correction therefore delays due times by 5 minutes, and workers whose clocks are behind delay them by that much. A step that outlasts 5 minutes on most nodes still runs them early.

**Test.** `ScheduleClockTest` covers the clock. Its use by the scheduler was checked with libfaketime, outside the test suite.
