# Conditional expressions added trailing zeros

**Who found it.** A model-run comparison with PostgreSQL, recorded in [SQL conformance](../sql-conformance.md).

**How it showed.** For a NULL `numeric(12, 2)`, `coalesce(n, 0)` was `0.00` instead of `0` as a group key, with `DISTINCT` and in a subquery.
A stored `coalesce(n, 0)::text` or `md5(concat(...))` was therefore another string.

**Cause.** Only the outermost select list of a client's query kept the [scale of each operand](../numeric-scale.md).

**Fix.** All select lists and group keys of a client's query keep it, and so does an operand that becomes text in any statement.
Such a column of a subquery is now `NUMERIC` without a precision, whose sums are slower; this change was not timed.

A later change extended this to views and to the argument of `sum`. Over 10 million rows on 2 workers of a loaded machine,
`sum(CASE WHEN ... THEN n * (1 - d) ELSE 0 END)` took 0.14 to 0.15 s with one scale and 0.19 to 0.20 s with each operand's, in three
alternating runs at f0d47fe, where a subquery selected the second form.

Stored results and the argument of `avg` followed last; [the decision](../numeric-scale.md#conditional-expressions-in-stored-results) has their cost.

**Test.** `type_modifiers.slt`, `stored_scales.slt` and `SqlFileTest.sumOfConditionalExpressionHasScaleOfItsTerms`.
