# Infinite dates were read as finite values

**Who found it.** An independent model-run test at 20858241.

**How it showed.** DuckDB's `infinity` in a Parquet file was 5881580-07-11, or a time in the year 294247 or 2262. East of UTC, a `timestamptz` became 290309 BC.

**Cause.** DuckDB stores infinity as the largest integer. Nothing recognized it, and adding a zone offset overflowed.

**Fix.** A range check in the reader was tried earlier, and made stored tables with such values unreadable. The extreme integers now are the infinities, which
already sort and prune correctly. Output, `isfinite` and casts between dates and timestamps preserve them. `FunctionTable` makes every function with a date or timestamp
parameter refuse them, at the cost of one pass over each such argument. Text input stays 0A000, which keeps them out of event times and watermarks.
In nanoseconds the same integers are pandas' finite `Timestamp.max` and `min`, so there the footer's writer decides.
Refusing every function was too strict, because `date(valid_until) > current_date` had been right before. Shifts and truncations now preserve infinity, as in PostgreSQL.

**Test.** `ExistingDataTest.keepsInfiniteDatesAndTimestamps`.
