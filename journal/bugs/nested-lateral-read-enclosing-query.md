# A lateral item in a parenthesized join read an enclosing query

**Symptom.** In `fee CROSS JOIN (tax CROSS JOIN LATERAL (SELECT amount) t)`, `amount` was a column of an enclosing query, or undefined.

**Cause.** Calcite shows a lateral item only the left input of its own join. The parser flattened some such joins, but that is not equivalent for all.

**Fix.** The validator adds the items on the left of all enclosing joins to the item's scope, also through an alias of the join.

Two faults of scopes were beside it. An aggregate whose only column was in a nested subquery was taken for the inner query's; it is now 0A000. And Calcite checked a set operation
against an enclosing `GROUP BY` before its keys were resolved. That was reported for an outer aggregate, but needs none.

**Test.** `nested_scopes.slt`.
