# A glob after a repeated slash matched other files

**Who found it.** A model-run test of paths with empty segments after 39e6f95.

**How it showed.** `read_csv('/data//a*.csv')` read `xa.csv` and omitted `a1.csv`, in a directory. On S3 it also read a key
outside its prefix.

**Cause.** The directory was listed without its last slash, and the store took the remaining one for the separator. Each name then
lost its first character before the match.

**Fix.** The whole directory is listed. On S3, `a//*` therefore matches only keys with two slashes, as a path without a wildcard
does. The store in `ParquetFileFinderTest` now accepts a slash at the end, as the real ones do.

**Test.** `ImportedFileTest.matchesWholeNamesAfterARepeatedSlash`.
