# A declared directory column of read_json was NULL

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** With `columns => 'id int, day int'`, the files below `day=7` had NULL for `day`.

**Cause.** A name in `columns` counted as stored in the files, so the directory was ignored.

**Fix.** The reader converts the directory's text for each object without a value. It does not convert it otherwise, so a
directory such as `hour=05` above objects with a timestamp `hour` still works.

**Test.** `FileDetectionTest.directorySuppliesADeclaredColumnThatJsonObjectsLack`.
