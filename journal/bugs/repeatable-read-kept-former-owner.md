# A former owner kept access in a REPEATABLE READ transaction

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** After `OWNER TO`, the former owner's open transaction read the table and deleted its rows.

**Cause.** The owners are components of the relations and schemas, which came from the snapshot.

**Fix.** `FixedSnapshot` gives them their current owners, also after a rename or replacement. Each statement of such a transaction lists the relations twice more.

**Test.** `OwnershipTest.formerOwnerLosesAccessInRepeatableReadTransaction`.
