# to_char omitted the sign of a fraction, and |/ returned NUMERIC

**Who found it.** Leads of an independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `to_char(INTERVAL '-0.5 s', 'MS')` was `500`. `|/ 2.0` had fewer digits than in PostgreSQL.

**Cause.** The printer wrote the magnitude. The parser replaced the operator by `sqrt`, which has a `NUMERIC` overload.

**Fix.** The printer writes the sign, and the operator takes only `DOUBLE PRECISION`.

**Test.** `function_results.slt`.
