# A NUMERIC of 38 digits equalled 1e38

**Who found it.** An independent model-run comparison with PostgreSQL 15 at f0d47fe.

**How it showed.** `99999999999999999999999999999999999999 < 1e38` was false, so a range check before a cast dropped the largest values.

**Cause.** A literal from `1e38` does not fit a `NUMERIC` and is `DOUBLE PRECISION`, so the other operand was rounded.

**Fix.** In a comparison with an exact number, `OversizedLiterals` replaces the literal by the infinity on its side. Refusing the literal
would also refuse `x < 1e300` for a `double precision`.

**Second fix.** Arithmetic and arrays still used `DOUBLE PRECISION`: `1e38 + 1` was `1e38`. The literal now is a `NUMERIC` expression
that overflows (22003), unless it is compared or converted to a floating-point type. So a use that nobody listed fails instead of rounding.

**Test.** `function_results.slt` and `extensions.slt`.
