# An upgrade kept views with wrong `IN` lists and rounded numbers running

**Who found it.** The review of the fixes for type inference.

**How it showed.** A view of 5caccb41 with `code IN ('HAM  '::text, ...)` on a `CHAR`, `nullif(rate, '0.004')` or a reordered row went on differing from its query. Only the changelog said so.

**Cause.** The check of stored plans compared stages, but no expression.

**Fix.** `PlanConversions` compares the stored and the current plan by their string lists, the numbers that each function reads, the scales of array constructors, and the casts that exchange row fields. A number counts only if the other plan has its rounded value in the same function, so another optimizer or a sink's conversion stops no correct output. The output fails with the step that rebuilds it, because its rows are already wrong.

An independent model-run test of upgrades at 03cb1ed1 found views that kept writing `1.00` for the `1` in `ARRAY[rate, 1]`. The check now also compares the scales of array elements.
The same literal in `VALUES` or a set operation looks like a sink's conversion to its column, so such a check would stop correct sinks. A [later check](resume-job-accepted-wrong-plan.md) omits table sinks.

**Test.** `StoredConversionsTest`.
