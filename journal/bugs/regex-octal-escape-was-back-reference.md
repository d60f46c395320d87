# An octal escape in a pattern was a back reference

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** `'A' ~ '\101'` was false. `[[:<:]]`, `[[:>:]]` and `(?#...)` were 2201B.

**Cause.** Every escape of a digit was translated to a back reference.

**Fix.** Several digits are a back reference only if that many groups precede them. The word edges are `\m` and `\M`, and a comment is skipped. 1,500 random patterns with lazy groups agreed with PostgreSQL.

**Test.** `regular_expressions.slt`.
