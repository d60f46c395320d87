# An IN list took the type of its first item

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** On a `CHAR(5)` column, `code IN (?, ?)` with padded `varchar` parameters matched nothing, so `DELETE ... NOT IN` removed the rows to keep.

**Cause.** The first string type decides the common type, and the tested value came after the items.

**Fix.** The tested value comes first, as in PostgreSQL. A stored stream keeps its plan, so the changelog asks to rebuild it.

**Test.** `inferred_types.slt`.
