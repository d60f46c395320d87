# A short clock step made views reject all events

**Who found it.** An independent model-run test of the assumptions about clocks at 39e6f95.

**How it showed.** A master's clock was 30 days ahead for 6 s. Afterwards each current event was older than the retention, even
for a new view.

**Cause.** The retention clock was the highest wall clock value that the job had ever seen.

**Fix.** `RetentionClock` adopts a step of more than a minute, in either direction, only after it has lasted 5 minutes.
Following the wall clock back at once was rejected: the step would already have deleted the windows of existing views. The cost
is that after a downtime, expiry lags by that downtime for 5 minutes. A clock that is wrong for longer still deletes windows.

**Test.** `CheckpointCoordinatorTest.retentionIgnoresShortClockStep` and `retentionFollowsLastingClockStep`.
