# COPY did not round times

**Who found it.** An independent model-run test of derived data and batch features at 08d80972.

**How it showed.** `COPY` stored `10:00:00.5` in a `timestamp(0)` column, where `INSERT` and PostgreSQL store `10:00:01`.

**Cause.** The scan of the file declared the column's precision, so the planner omitted the cast. The readers enforce only lengths and scales.

**Fix.** The scan declares no precision for a time.

**Test.** `CopyRoundingTest`.
