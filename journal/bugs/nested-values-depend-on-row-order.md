# Array keys, min and max depended on the order of the rows

**Who found it.** An independent model-run test of materialized views at 39e6f95.

**How it showed.** `GROUP BY ARRAY[x]`, `min`, `max` and `any_value` over `{1.0}` and `{1.00}`, or `{0}` and `{-0}`, returned the first row's form. So did `DISTINCT ON`.

**Cause.** Only scalars that are equal were ordered by their representation.

**Fix.** `ValueOrder.compareRepresentations` descends into arrays, maps and rows. The accumulator and the sort's tie-breaking use it. The format of the state is unchanged.

**Test.** `extensions.slt`.
