# A conditional CHAR value refused patterns and lost trailing spaces

**Who found it.** An independent model-run comparison of the SQL fixes with PostgreSQL 15, f0d47fe and 39e6f95.

**How it showed.** `coalesce(c, 'n') LIKE '%s'` and `CASE WHEN ... THEN s ELSE c END ~ 's'` failed with 0A000, but worked at 39e6f95. The `CASE`
also returned a `varchar` operand without its trailing spaces.

**Cause.** Patterns required one length for the whole expression, and the conversion of an operand to `CHAR` trims it.

**Fix.** `CharPadding` uses the original text of a converted operand, and accepts a `CASE` or `COALESCE` if it knows the padding of each
result. After a subquery, view or group key, mixed lengths are still refused.

**Test.** `type_modifiers.slt`.
