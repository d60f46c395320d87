# A window without ORDER BY ignored the iterations of a recursive query

**Who found it.** A lead of an independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `row_number() OVER ()` numbered a recursive countdown from its last row.

**Cause.** The rows had no column with their order, so the window sorted them by value.

**Fix.** They have a hidden iteration number. An index for each row was rejected, because the order within an iteration depends on the tasks.

**Test.** `input_order.slt`.
