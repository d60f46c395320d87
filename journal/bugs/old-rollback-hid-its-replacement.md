# Time travel ignored a replacement that 39e6f95 had rolled back

**Who found it.** A model-run test of upgraded tables after 39e6f95.

**How it showed.** 39e6f95 replaced a table and rolled that back. After the upgrade, and either a second replacement with a
rollback or an expiry, `FOR TIMESTAMP AS OF` a time of the first replacement returned the restored table's rows.

**Cause.** That release wrote no version for such a rollback. Its time was taken from the table's last predecessor, which another
rollback displaces and an expiry removes.

**Fix.** A version starts at the last replacement time that it spans, of any predecessor. The log entry `replaced_tables` has a
new optional field with the last expired time, and now stays until the table is dropped. The time of a predecessor that expired
before this fix cannot be recovered.

**Test.** `ReplacedTablesTest`. Both sequences were also run on a cluster that 39e6f95 had written.
