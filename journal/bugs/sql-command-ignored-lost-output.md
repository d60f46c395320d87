# `crossdock sql` exited with 0 when its output was lost

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** An export to a full disk gave exit code 0 and no message, and the script's later statements ran.

**Cause.** `PrintWriter` and `System.out` record an error instead of throwing it, and picocli's writer hides the state of
`System.out`.

**Fix.** Every command writes through a writer that reports that state. It is checked after each result, which stops a
script, and before the exit.

**Test.** `OperationsTest.scriptStopsWhenItsOutputCannotBeWritten`.
