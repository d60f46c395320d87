# An overwritten added file gave rows that neither version had

**Who found it.** An independent model-run test of clients and connectors at 39e6f95.

**How it showed.** After `add_files`, queries cached one column, and the producer wrote the file again. A scan then combined the
cached column with the other column of the new file, and filters pruned by the old bounds.

**Cause.** Adopted files had a cache version that readers never verified, and nothing compared a file with its manifest entry.

**Fix.** `AdoptedFileVersions` gives scans the blob store's content version, which keys the caches and which readers verify. It
fails with 58030 if the size differs from the manifest's, or the footer's checksum from the one that `add_files` now records in
`column_sizes`. Requiring the store's version of the import was rejected, because `chmod` or a restore would make the table
unreadable.

The cost is a lookup per selected file and scan. Registered tables
without a name mapping are exempt, because Iceberg's writers never reuse a name. An entry from another program or an earlier release
has no checksum. `FooterComparison` refuses its file if the footer has another row count, or values outside the entry's bounds, by which
a filter would omit rows. That costs each master one read of the footer.

**Test.** `ImportedFileTest.refusesOverwrittenAddedFileUntilItIsRestored` and `refusesOverwrittenFileWithoutChecksumThatExceedsItsBounds`.
