# quote_literal, %, jsonb_set and #- differed from PostgreSQL

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `quote_literal(true)` was `'t'`. A remainder lost trailing zeros. `jsonb_set` and `#-` accepted a scalar and a text key into an array, and skipped a NULL path element.

**Cause.** The kernels used the output form instead of the cast to text, kept the scale of `BigDecimal.remainder`, and treated an invalid path as a missing one.

**Fix.** Each has PostgreSQL's result or error. No result type changes.

**Test.** `function_results.slt`.
