# One commit with a clock that was ahead blocked the table

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** After a master that was an hour ahead had inserted a row, writes of the table failed on all other masters, and
the outputs of its sink's source stopped.

**Cause.** Iceberg dates each version by the local clock, and refuses one that is more than a minute before an entry of its logs.

**Fix.** `ClockSkew` moves the log entries of the base version back to the present before an update or a registration. Iceberg has
no clock to inject, so the entries cannot be kept monotonic instead. The times of restore points are not changed, because a clock
that is behind would then expire them early. A version follows its predecessor's time only within 30 s; passing on a larger offset
would make `AS OF now()` return old rows for as long.

**Test.** `TableHistoryTest.commitsAfterAVersionFromAClockThatIsAhead`.
