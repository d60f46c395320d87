# A startup timestamp in the next minute read earlier events

**Who found it.** A model-run review of the stream fixes at f0d47fe.

**How it showed.** A source whose `startup_timestamp` was less than a minute ahead returned the events between `CREATE SOURCE` and that time.

**Cause.** The offsets are resolved once, and a partition without a later record starts at its end. [An earlier
fix](group-offset-beyond-log-end.md) refused future timestamps, but accepted one minute for the skew of clocks.

**Fix.** `CREATE SOURCE` waits until the master's clock has reached the timestamp, and then resolves the offsets. The statement can
therefore take a minute; it obeys `statement_timeout` and cancel requests. Refusing every future timestamp was rejected, because a
client whose clock is ahead could not pass its current time.

**Test.** `StreamHistoryTest.waitsForAStartupTimestampInTheNearFuture`.
