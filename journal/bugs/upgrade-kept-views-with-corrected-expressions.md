# The upgrade kept views of 75268793 with corrected expressions

**Who found it.** An independent model-run test of upgrades.

**How it showed.** Views with constant or equal keys of grouping sets, `generate_subscripts` of a matrix, `MINUTE TO SECOND` or `TZM` stayed wrong. A view that groups by `element_at` with a computed negative index gained a row,
because its retraction no longer matched.

**Cause.** The check knew only a constant negative index; the others had a line in the changelog.

**Fix.** `Version5Defects` stops them. Where the query has such a construct, it compares the stored plan's grouping sets, constants and scans with today's. It cannot compare all plans, because the optimizer has changed too.
A computed index of `element_at` stops the view unless it cannot be negative. Not detected: a template of `to_timestamp` that is no literal, and a nested `LATERAL` whose two candidate columns are both read anyway.

**Test.** `StoredConversionsTest.comparesACorrectedConstructWithItsCurrentPlan` and `findsTheCallsThatVersion5ComputedDifferently`.
