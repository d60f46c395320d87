# A short clock step made views reject all events

**Who found it.** An independent model-run test of the assumptions about clocks at 39e6f95.

**How it showed.** A master's clock was 30 days ahead for 6 s. Afterwards each current event was older than the retention, even
for a new view.

**Cause.** The retention clock was the highest wall clock value that the job had ever seen.

**Fix.** `RetentionClock` adopts a step of more than a minute, in either direction, only after it has lasted 5 minutes. Following
the wall clock back at once was rejected: the step would already have deleted the windows of existing views.

That first fix still deleted windows if the clock stayed ahead. A step forward now also needs a second clock: it applies only up
to the Kafka timestamp of the latest records, which the source tasks report with each checkpoint. The workers' clocks were
rejected for that, because they often share the master's machine or time server. The cost is that after a downtime, expiry lags by
that downtime for 5 minutes, and until the source has read a record with a current timestamp. If the records' timestamps are ahead
too, nothing shows the fault.

**Test.** `CheckpointCoordinatorTest.retentionIgnoresShortClockStep`, `retentionFollowsLastingClockStep` and
`retentionIgnoresLastingClockStepThatNoRecordConfirms`.
