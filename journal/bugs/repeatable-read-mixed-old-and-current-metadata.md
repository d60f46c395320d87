# REPEATABLE READ mixed old and current metadata wrongly

**Who found it.** Independent model-run tests of stored tables and access control, and a model-run review, at 39e6f95.

**How it showed.** A view returned other rows once another session replaced or dropped it. A revoked role could read a table or view again once it was replaced or dropped.
A role read the raw events in an error table after dropping its own materialized view in a second session.

**Cause.** A statement saw the snapshot's relations, but the current view bindings and stream outputs, and each check passed if it found nothing. A removed relation got the
grants of the snapshot.

**Fix.** View bindings come from the snapshot. A removed relation has the grants that it had then and that its owner's current relation of that name has now. The name alone would
not do, since a role could create that relation itself. An error table without an output, and the `EXPLAIN ANALYZE` metrics of a scan without a relation, need a superuser.
The cost: after a plain `DROP`, a former grantee gets 42501 for the rest of its transaction, because the log keeps no record of whether a revocation preceded the drop.

**Test.** `TransactionConflictTest.repeatableReadKeepsTheDefinitionOfAView`, `repeatableReadUsesCurrentPrivileges`, `ownTableOfTheSameNameRestoresNoPrivilege` and
`explainAnalyzeHidesTheMetricsOfAScanWithoutACurrentRelation`; `TransactionInterleavingTest.repeatableReadOpensNoErrorTableOfADroppedView`.
