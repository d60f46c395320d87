# A subquery's cast failed for rows that a join removed

**Symptom.** `SELECT amount FROM (SELECT kind, value::integer AS amount FROM properties) p WHERE NOT EXISTS (...)` failed for an excluded row. Inner joins and `FILTER` did too, although the report named neither.

**Cause.** PostgreSQL merges such a subquery into its reader. Here the projection stayed above the scan.

**Fix.** `PartialFunctionPullUp` moves a column that can fail above the joins and filters that do not read it, and into conditional expressions. From an input whose rows a join repeats, only casts
and divisions move, because the result can be far larger. A tree of inner joins is one unit: a projection inside it would fix the join order. Streams are unchanged, and send such a row to the error table.

**Test.** `rare_forms.slt`.
