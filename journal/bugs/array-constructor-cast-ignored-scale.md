# The cast of an array constructor ignored its precision and scale

**Who found it.** An independent model-run test of clients, shortly after 5caccb41.

**How it showed.** `ARRAY[1.55]::numeric(3,1)[]` was `{1.55}`, and an overflow gave no error.

**Cause.** Each element was cast to a type name without a modifier, which means any `NUMERIC`.

**Fix.** The element type keeps its precision.

**Test.** `inferred_types.slt`.
