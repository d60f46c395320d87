# Caches served a rolled-back import

**Who found it.** An independent model-run test of queries and caches at 39e6f95.

**How it showed.** A transaction added a file, read it and rolled back. The file was corrected at the same size and added again.
Queries returned the old values, and an `UPDATE` stored them.

**Cause.** The cache version of an added file was a hash of the table's directory and the import's sequence number, which the next
commit reuses after a rollback.

**Fix.** The version includes the import's random snapshot id. Iceberg's `DataFile` does not give its snapshot id, so a table
property holds those of the last 32 imports, and of all imports of an open transaction. The manifest's name would be unique too,
but changes at each merge of manifests, which would empty the caches of a sink's table again and again. The cost is that workers
read an adopted file again once after the upgrade, and once after 32 later imports.

**Test.** `ImportedFileTest.doesNotServeRolledBackImportFromCache`.
