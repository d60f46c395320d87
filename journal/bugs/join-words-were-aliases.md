# `ANTI JOIN` ran an inner join

**Symptom.** `shipments ANTI JOIN deliveries USING (id)` returned the delivered shipments. `SEMI` repeated rows, and `ASOF` found only equal times.

**Cause.** As in PostgreSQL, the word was the left table's alias.

**Fix.** The three joins are implemented, and `POSITIONAL`, `PASTE` and the right and full forms are 0A000. For Calcite they stay inner or left joins, with a marker around the condition.

`ASOF` gives each right row its successor's time with `lead`, and becomes a range join. A union of both inputs under `last_value` would need no index,
but no filter on the left input could pass that window. The join indexes no inequality under `OR`, so the open last range also gets the type's extreme as an end.
Text and unconstrained `NUMERIC` have none, and test the earlier rows of their key.

**Time.** 5,000,000 left and 57,600 right rows take 0.25 to 0.36 s with 20 keys or none, and 2.6 s in the first query after the start (single runs, 2 workers of 2 cores, at a load of 66).

**Test.** `extended_joins.slt`.
