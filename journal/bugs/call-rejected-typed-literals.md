# CALL reported valid arguments as syntax errors

**Who found it.** An independent model-run test of the operator's tools and access control at f0d47fe.

**How it showed.** `CALL system.expire_snapshots('t', TIMESTAMP '2026-01-01')` failed with 42601, as did a cast, `now()` and a parameter.

**Cause.** The parser read one token for each argument.

**Fix.** It accepts timestamp literals, and refuses expressions and parameters with 0A000.

**Test.** `TimeTravelTest.acceptsATypedLiteralAsTheCutoffAndRefusesExpressions`.
