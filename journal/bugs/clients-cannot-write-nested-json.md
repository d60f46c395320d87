# Clients could not write to a table with nested JSON

**Who found it.** An independent model-run test of clients at 3466ec89.

**How it showed.** Every commit with rows to a table with `JSONB` in a `ROW` or a `MAP` failed with a type mismatch.

**Cause.** The copy of the client's text had a cast only for columns and arrays of a JSON type.

**Fix.** It casts every column that contains one.

**Test.** `ExternalCommitTest.appendsJsonWithinNestedColumns`.
