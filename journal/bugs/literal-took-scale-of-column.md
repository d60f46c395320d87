# A literal took the scale of a column in arrays, unions and VALUES

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** `to_json(ARRAY[rate, 1])` was `[0.00,1.00]` instead of `[0.00,1]`.

**Cause.** The common type ignored the scale of a literal beside a column, to keep the faster fixed scale.

**Fix.** Array constructors, set operations and `VALUES` count literals too. Cost: such a column is `NUMERIC` without a precision, which is slower, and holds 18 integer digits in a table.

**Test.** `inferred_types.slt`.
