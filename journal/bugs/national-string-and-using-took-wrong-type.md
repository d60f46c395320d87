# `N'...'` was not `CHAR`, and `USING` returned the other side's scale

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** `N'a ' = 'a'` was false. A join of `numeric(6,2)` and `numeric` with `USING` returned `2.50` instead of `2.5000`. `'{{1,2},{3,4}}'::int[]` was 22P02.

**Cause.** The lexer dropped the prefix. The merged column was always the left operand. An array type had one dimension.

**Fix.** The literal is cast to `bpchar`. An inner join takes the operand that needs no conversion, as it did for `bpchar`. The cast of a literal takes the dimensions from its text.

`json #>` with a repeated key, or a negative index below the first level, still differs from PostgreSQL 15. It equals a chain of `->`, in both systems' `jsonb` too.

**Test.** `inferred_types.slt`.
