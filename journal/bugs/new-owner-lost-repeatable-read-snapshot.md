# A table's new owner lost its `REPEATABLE READ` snapshot

**Who found it.** An independent model-run test of clients, after 7e99a750.

**How it showed.** A role with an open transaction became the owner of a table. When the table's snapshot expired seconds later, the transaction got 40001.

**Cause.** Since that commit, a pin lists the tables that its role can use only after a change of grants or roles. `OWNER TO` changed neither.

**Fix.** `Relations.changeOwner` also stores the relation's grants again. Watching the relations would repeat the listing after each checkpoint.

**Test.** `GarbageCollectorTest.pinsATableOnceTheRoleOfATransactionOwnsIt`.
