# A truncated manifest removed rows silently

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** Without the last byte of one manifest, a table of 300 rows returned 200. Without that of its manifest list it
returned none, and the next `INSERT` made the loss permanent.

**Cause.** Avro's reader takes the end of the file inside a block as the end of the records, and nothing compared the result with
anything. The expiry read the same files, so it could take live files as garbage. An inverted bit could go undetected too, because
neither Avro's deflate codec nor the JSON file has a checksum.

**Fix.** `MetadataIntegrity` checks each file as it comes from the blob store, so Iceberg's own merges are covered too. New files
have a CRC32C, in the Avro sync marker or in the JSON file's name, where other readers accept any value. Files without one are
still read. The cost is a few passes over each metadata file in memory; it was not measured.

Requiring the recorded length alone was rejected: Iceberg's `rewrite_table_path` has left stale lengths in valid tables, so a
manifest passes with the recorded entry count too. The snapshot summary's totals are compared only with an empty list, because
writers compute them incrementally, and one wrong total would make a table unreadable for good. A list of several blocks without a
checksum that ends exactly at a block's end therefore still passes.

**Test.** `DamagedMetadataTest`.
