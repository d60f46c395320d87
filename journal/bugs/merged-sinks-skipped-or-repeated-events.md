# A sink that merged two dropped ones skipped or repeated events

**Who found it.** An independent model-run test of clients at 7144cd23.

**How it showed.** Two sinks with the filters `kind = 0` and `kind = 1` were dropped at different offsets, and one without a filter resumed them. It skipped the other sink's events between those offsets, or published them again.

**Cause.** The name selected one predecessor. The other was checked only for a table, and only if it was ahead.

**Fix.** A resumed or replaced sink is refused if its filter newly overlaps that of a dropped sink with other offsets. Sinks whose filters already overlapped publish different messages about one event, and stay independent.

**Test.** `KafkaSinkLifecycleTest.mergeOfDroppedSinksRequiresEqualOffsets`.
