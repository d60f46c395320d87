# A view exchanged its columns, or stopped filtering

**Who found it.** An independent model-run test of tables at 39e6f95.

**How it showed.** After `CREATE OR REPLACE TABLE` with another column order, a view with `SELECT *` under an alias list or a
`UNION ALL` returned the values in the wrong columns. After `RENAME COLUMN`, the `id` of `WHERE id IN (SELECT id FROM t)` meant the outer
table's column, and the view returned every row. `DROP TABLE ... RESTRICT` ignored a view that read the table with `AS OF`.

**Cause.** The stored column names only filtered the current columns, so their order was lost and a missing one was not noticed. The check
of `ALTER TABLE` compared columns without their tables, took recursive views and subqueries in `LIMIT` for invalid, and knew no `AS OF` input.

**Fix.** A view sees its relations' columns in the stored order. If one is missing, `BoundView` plans the view with a placeholder in its
position and without, and fails with 42703 unless both plans read the same columns. That also covers replaced tables and inner views, which
adding the table's name to the comparison would not. The comparison includes the plans that run during planning. A binding records `AS OF` and
`$snapshots` inputs in the new field `version`, and a master adds them to older bindings when it starts. A view with a missing column is planned
three times for each use.

**Test.** `ViewBindingTest`.
