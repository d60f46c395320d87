# A directory name replaced an explicit JSON null

**Who found it.** An independent model-run test of fixes, in a comparison with 39e6f95.

**How it showed.** Below `day=1`, `read_json` returned 1 for `{"day": null}`. If `day` held dates, a null or missing value failed with
22007 and named no file. 39e6f95 returned NULL in both cases.

**Cause.** The reader filled every NULL of the decoded column, and assumed that a directory and a key of one name have one type.

**Fix.** Only an object without the key takes the value of the directory, and only if that fits the type. A value that does not fit is an
error, with the file and the column, only for a declared column that no object of the file has.

**Test.** `FileDetectionTest.directoryDoesNotReplaceAnExplicitJsonNull` and `jsonKeyCanHaveAnotherTypeThanItsDirectory`.
