# Another role's sink blocked the owner of its table

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** After the owner had revoked every privilege of the sink's creator, `DROP TABLE` gave 2BP01 and `DROP SINK` gave
42501.

**Cause.** A sink in any state protects its table, and only the sink's owner could drop it.

**Fix.** The table's owner can drop the sink too.

**Test.** `SourceFaultTest.tableOwnerDropsSinkOfAnotherRole`.
