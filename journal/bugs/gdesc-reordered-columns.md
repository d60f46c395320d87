# psql's `\gdesc` listed columns in another order

**Who found it.** An independent model-run test of clients and connectors at 39e6f95.

**How it showed.** The columns a, b, c, d were listed as a, d, b, c.

**Cause.** psql applies `format_type` to `VALUES` without `ORDER BY`. That function is a subquery, whose join changed the
order.

**Fix.** A client's result that follows `VALUES` or one array is sorted by the element index if its plan has a join.

**Test.** `ClientsTest.psqlDescribesResultColumnsInOrder`.
