# The backup of a full catalog did not restore

**Who found it.** An independent model-run test of known risks at 5caccb41.

**How it showed.** With 821 views on a master of 256 MB, the restore repeated "metadata change of 16854359 bytes exceeds the
limit" for ever.

**Cause.** The quota counts only values. The restore committed them with their keys in one change, which has the same limit.

**Fix.** The restore commits entries of about 1 MB. The roles come last, because no master starts before there is one.

**Test.** `BackupTest.restoresAFullCatalog`.
