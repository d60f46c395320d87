# A later stage's error quoted a looked-up value

**Who found it.** An independent model-run test of the [earlier fix](error-reason-quotes-erased-row.md).

**How it showed.** With `max(s)::int` of a looked-up `s`, the error table had the value after its erasure. After a join of two streams, the `payload` had it too.

**Cause.** Only the stage with the lookup removed values from its reasons.

**Fix.** `LookupColumns` follows the looked-up columns through all stages. A keyed function that reads one removes the values from its reasons, and a payload ends at the first such column.
The cost: a failing group whose key is looked up cannot be identified from its error row.

**Test.** `ErrorTableDeletionTest.erasureOfALookedUpTableCoversTheReasonsThatQuoteIt`.
