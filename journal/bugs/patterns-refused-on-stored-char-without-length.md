# Patterns were refused on stored CHAR columns without a length

**Who found it.** Independent model-run tests of upgrades at f0d47fe. No release had this bug.

**How it showed.** `LIKE '%b'` and `~` failed with 0A000 on a `CHAR` column of a materialized view or `CREATE TABLE AS` of 39e6f95, and so
did the plain views with such a condition.

**Cause.** Those columns have no length, and `CharPadding` [refused](documented-silent-differences.md) every value without one.

**Fix.** Such a column returns its values without trailing spaces, and a pattern matches those values, as in 39e6f95. A value that has lost
its length within the query is still refused.

**Test.** `unlimited_codes` in `type_modifiers.slt`.
