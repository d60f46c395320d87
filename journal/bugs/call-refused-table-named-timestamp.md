# CALL refused an unquoted table name that is also a type

**Who found it.** An independent model-run test of the fixes to the commands.

**How it showed.** `CALL system.expire_snapshots(timestamp)` worked at 39e6f95, and was 42601 once `CALL` accepted typed literals.

**Cause.** The parser required a string after `timestamp`.

**Fix.** The word is a type only if a string follows.

**Test.** `TimeTravelTest.acceptsATypeNameAsTheUnquotedTableOfACall`.
