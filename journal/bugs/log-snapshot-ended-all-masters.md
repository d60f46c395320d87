# A snapshot of large metadata ended all masters

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** After 170 scheduled jobs of 1 MB had been accepted, all three masters exited at the next snapshot of the log.

**Cause.** The metadata had no limit, and each master encoded all of it into one array, at the same log index.

**Fix.** The snapshot is streamed to its file, in the same format. `MetadataQuota` refuses a new or much larger definition beyond a sixteenth of
the heap (53000). Other entries are exempt, because refusing them would stop checkpoints and `DROP`. The check precedes the log, since the
state machine must not depend on a master's heap; so concurrent commits can exceed the limit by their own size.

**Test.** `MasterLimitsTest.definitionsBeyondTheMetadataLimitAreRefused`.
