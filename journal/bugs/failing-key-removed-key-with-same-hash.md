# A failing key removed another key with the same hash

**Who found it.** An independent model-run test of overload at 5caccb41, by reading.

**How it showed.** A window function failed for one key, and the view also lacked a key whose hash has the same 40 bits.

**Cause.** The bisection of a failed run ended at rows with one hash.

**Fix.** Those rows are then grouped by their keys.

**Test.** `LargeKeyTest.failureRemovesNoKeyWithTheSameHash`.
