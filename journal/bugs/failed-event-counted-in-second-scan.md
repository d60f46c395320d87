# An event that failed in one scan of a source counted in another

**Who found it.** The manual of 5caccb41 listed it as a limit.

**How it showed.** With `SELECT 10 / v FROM s UNION ALL SELECT v FROM s`, an event with 0 was an error row, and also a row of the view.

**Cause.** Each scan processed a batch on its own.

**Fix.** If there are several, each scan runs once without output, to find the events that fail or are late, and every scan then skips those. That doubles their stateless work. An event whose window the retention has deleted in one scan still counts in the longer window of another.

**Test.** `TableViewTest.anEventThatFailsInOneScanHasNoEffectInAnother` and `BoundedStreamTest.retentionKeepsAnEventInTheLongerWindowOfAUnion`.
