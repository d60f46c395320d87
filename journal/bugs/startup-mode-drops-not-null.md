# A startup mode removed a source's `NOT NULL` constraints

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** With `startup_mode = 'latest'`, an event without a required field became a row instead of an error row.

**Cause.** The resolved offsets were stored through a constructor of `SourceDefinition` that has no `NOT NULL` columns.

**Fix.** Only the options are replaced. Stored sources stay as they are, because a new constraint would make their views differ
from their queries over the events that they have already read.

**Test.** `StreamHistoryTest.keepsNotNullColumnsWithAStartupMode`.
