# Files and tables of other systems

## Problem

Files that Spark, Hive, PyArrow and PyIceberg wrote gave other rows than those programs returned, without an error. A
directory of five Parquet files gave one row, because four had no `.parquet` suffix. An identity partition column that
the files omitted was NULL. One inverted bit in a footer's statistics emptied a result.

## Which files a directory has

| Option | Against |
| --- | --- |
| Only known suffixes | Skips the files of Hive and Athena |
| Test the magic number, and skip the rest | Skips a truncated file and an ORC partition silently; text has no magic number |
| Every file that is not hidden | A `README.md` or `manifest.json` next to the data fails a query that used to work |
| Every file that is not hidden and does not declare another format | Chosen. An unknown file is an error that names it |

## Columns that a file lacks

Partition values, initial defaults and name mappings travel in the split, as a `FileProjection`. Putting them into the
scan's columns was rejected, because partition values differ per file. A table's own files have no projection.
`add_files` records directory values as identity partitions, so that other Iceberg readers find them too. Write defaults
would need every form of `INSERT` to know them, so such tables are read-only.

## Position deletes

Applying delete files in scans would add a second mechanism to row counts, rewrites and every scan. Registration reads
them once instead, and Iceberg's library writes the equivalent deletion vectors. The cost is a serial read on the master.

## Footer checksum

| Place | Against |
| --- | --- |
| The footer's key-value metadata | Damage to the key disables the check, and tools that copy this metadata into new files would carry a stale value |
| The Iceberg manifest | It has no field for it, and `read_parquet` would not be covered |
| Unreferenced bytes before the footer | Chosen: 16 bytes, in the same request as the footer |

The page index and Bloom filters also decide which rows are skipped, so they are covered too.

## INT96

The type does not say whether it is an instant. Reading all INT96 as `TIMESTAMPTZ` would shift the local times that PyArrow
stores in it, so only files with Spark's footer keys change. `add_files` takes the meaning from the table's column.

## UUID bounds

Iceberg's Java library compares UUIDs as signed numbers, and planned no file for 1,000 of 1,000 stored values. No bounds
hold in both orders for random UUIDs, so manifests and row groups have none. Equality filters still use Bloom filters, and
range filters the page index.
