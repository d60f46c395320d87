# CREATE TABLE AS limited the length of max(char_column)

**Who found it.** An independent model-run comparison with PostgreSQL 15 at f0d47fe.

**How it showed.** After `CREATE TABLE m AS SELECT max(c) FROM t`, an insert of longer text failed with 22001. So it did for `lag(c)` and a
`CASE` without `ELSE`.

**Cause.** One modifier meant both the padding of a result and the limit of a column.

**Fix.** `CharLengths` follows the padding, and `DeclaredModifiers` only what PostgreSQL copies to a table. Such a column has no limit,
and [keeps its padding](stored-char-length-was-also-a-limit.md).

**Test.** `type_modifiers.slt`.
