# An event that failed in one scan of a source counted in another

**Who found it.** The manual of 5caccb41 listed it as a limit.

**How it showed.** With `SELECT 10 / v FROM s UNION ALL SELECT v FROM s`, an event with 0 was an error row, and also a row of the view.

**Cause.** Each scan processed a batch on its own.

**Fix.** All scans but the first run once without output, to find the events that fail, and every scan then skips those. That doubles the stateless work of these scans.

**Test.** `TableViewTest.anEventThatFailsInOneScanHasNoEffectInAnother`.
