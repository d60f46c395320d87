# A backup omitted added files, and reported success

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** After `add_files`, `BACKUP TO` reported that it had copied all files. The restored table needed the originals.

**Cause.** The copy follows only locations inside the warehouse.

**Fix.** The backup is 55000 after it has read the manifests, and names the tables, unless `external_files = 'omit'`. Copying was not built: a restore would have to make the files the table's own, for garbage collection and erasure, and `rewrite_data_files` already does that.

**Test.** `OnlineBackupTest.refusesToOmitAddedFilesUnlessAnOptionAcceptsThat`.
