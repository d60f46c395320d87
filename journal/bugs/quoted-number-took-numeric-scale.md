# A quoted number took the scale of the NUMERIC beside it

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** With `rates numeric(6,2)[]`, `rates || '{0.125}'` ended with 0.13, and `rates @> '{1.004}'` was true for 1.00. `nullif`, `lag`, `CASE` and `UNION` rounded too.

**Cause.** An untyped literal was parsed as the type of the other operands, with their precision and scale.

**Fix.** `TypeCoercion.inferOperandType` gives the literal a type that holds its numbers. Common types, polymorphic signatures and the default of `lag` use it. A nested type stays as it was if the literal has its scale, so most result types are unchanged.

**Test.** `inferred_types.slt`.

**Later.** The first argument of `lag` and `lead`, and a literal in the recursive term of a `WITH` query, were still rounded. Both now use the same inference.
