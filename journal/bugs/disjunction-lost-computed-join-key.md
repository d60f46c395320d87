# A disjunction lost its computed join key

**Who found it.** An independent model-run test of the fixes after 39e6f95, which does not have the bug.

**How it showed.** A join of a million rows on `(a.k > 20000 AND a.i = b.i + 1) OR (b.k < 10000 AND a.i = b.i + 1)` exceeded a timeout of 8 s instead of taking 0.1 s.

**Cause.** A common conjunct that can fail was left behind its possible guards, so the join had no key and compared all pairs of rows.

**Fix.** An equality that reads both inputs of a join, or an outer column of a subquery, is extracted from a condition in any position. Such a key is also computed for rows that the other conjuncts exclude.

**Test.** `OptimizerTest.findsAComputedJoinKeyAfterOtherConjunctsOfEveryDisjunct`.
