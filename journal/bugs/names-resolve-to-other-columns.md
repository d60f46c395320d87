# Three forms resolved names to other columns than PostgreSQL

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `ORDER BY name COLLATE "C"` sorted by the output column. In `FROM a, b JOIN f() ON s <= k`, `k` was a column of `a`. An empty select list had a NULL column.

**Cause.** The parser dropped `COLLATE`, reassociated the comma so that a lateral item sees `a`, and gave Calcite the one select item that it requires.

**Fix.** `COLLATE` remains until names are resolved. The items before the comma are hidden from the join condition. A star omits the placeholder column, and a statement whose result has no columns fails with 0A000.

**Test.** `column_visibility.slt`.
