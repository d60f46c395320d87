# Conditional expressions added trailing zeros

**Who found it.** A model-run comparison with PostgreSQL, recorded in [SQL conformance](../sql-conformance.md).

**How it showed.** For a NULL `numeric(12, 2)`, `coalesce(n, 0)` was `0.00` instead of `0` as a group key, with `DISTINCT` and in a subquery.
A stored `coalesce(n, 0)::text` or `md5(concat(...))` was therefore another string.

**Cause.** Only the outermost select list of a client's query kept the [scale of each operand](../numeric-scale.md).

**Fix.** All select lists and group keys of a client's query keep it, and so does an operand that becomes text in any statement.
Such a column of a subquery is now `NUMERIC` without a precision, whose sums are slower; this change was not timed.

**Still open.** The numeric columns of views and stored results, and the argument of `sum` and `avg`, have one scale. Their values are equal to PostgreSQL's as numbers.

**Test.** `type_modifiers.slt`. `SqlFileTest.sumOfConditionalExpressionHasScaleOfItsTerms` is an expected failure.
