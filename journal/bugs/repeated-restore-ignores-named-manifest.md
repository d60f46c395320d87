# A repeated restore ignored the manifest that the option named

**Who found it.** An independent model-run test of backups at 5caccb41.

**How it showed.** After an interrupted restore of the latest backup, a start with the name of an earlier manifest restored the
latest.

**Cause.** The restore continued with the logged manifest, and never compared it with `--restore-from`.

**Fix.** The leader's option decides. If it names another manifest, the files and log entries of the earlier attempt are deleted
first.

**Test.** `OnlineBackupTest.repeatedRestoreTakesTheNamedManifestAndDeletesTheFilesOfTheOther`.
