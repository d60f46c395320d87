# A column change made a registered table read another column of its files

**Who found it.** An independent model-run test of clients and connectors at 39e6f95.

**How it showed.** Spark had added a file `(id, price, net_price)` to a table `(id, net_price)`. After the registration, `RENAME
net_price TO price` and `ADD COLUMN price` both returned the file's `price`.

**Cause.** Iceberg's schema update adds each new name to the name mapping, which then applies to the existing files. If two fields
got one id, the scan took the first.

**Fix.** A column change keeps the mapping as it was, and `ADD COLUMN` first stores one if the table has foreign files, which
reads its manifests. A later `add_files` needs the new names; it reads the footers of the other foreign files, and fails with
0A000 if one would change its meaning. A scan of a column to which two fields of a file map fails with 0A000. A column that
39e6f95 has already added keeps reading the file's values, because that mapping is valid.

**Test.** `ImportedFileTest.columnChangesDoNotExposeAnUnusedColumnOfARegisteredFile` and
`refusesFileWithTwoColumnsThatMapToOneField`.
