# Grouping sets matched an expression to another key, and other rare forms

**Symptom.** With `ROLLUP (2 * 3)`, `(2 * 3) + 1` was NULL in the total. `CASE hub WHEN 1` and `CASE WHEN hub = 1` were one key.

**Cause.** PostgreSQL folds constants before it matches keys, and compares syntax. We matched before folding, and compared the converted expressions.

**Fix.** A constant key has a marker, and keys that differ in their conditional forms stay apart.

The same comparison with PostgreSQL 15 corrected `MINUTE TO SECOND` after days, `TZM` alone, half microseconds, `MSK` in its gap, overflow of `degrees`, octal `"char"`, a sign in a lax JSON path,
and `format_type`. `()*\1` is 0A000, because the JDK leaves that group unmatched.

**Tests.** `equal_grouping_keys.slt`, `rare_forms.slt`.
