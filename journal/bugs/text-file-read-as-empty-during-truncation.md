# A text file was read as empty during its truncation

**Who found it.** A model-run test of clients at f0d47fe saw it once, and an independent model-run test of fixes repeated it.

**How it showed.** While a program rewrote a local file of 15 MB in place five times a second, 7 of 376 `read_csv` queries returned
no row and no error. The promise is 58030 or the old rows.

**Cause.** A local file's version is its inode and its ctime. A truncation on ext4 sets the size first and the ctime last. In
between, the scan saw the listed version with a size of 0, and took that for the end of the file.

**Fix.** `TextInput` requires the listed size, for `read_csv`, `read_json` and `COPY`. Adding the size to the version would have
changed the versions that jobs and added files store. A file that is empty or incomplete both when it is listed and when it is read is still
read as it is, because nothing shows that its writer will continue.

**Test.** `TextInputTest.refusesTruncatedFileWhoseVersionHasNotChangedYet`.
