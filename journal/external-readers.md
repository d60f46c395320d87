# Readers outside the cluster

## Problem

A commit keeps only the new snapshot, and the leader deletes replaced files about a second after the last statement that
reads them. Spark loads a table from the REST catalog, reads its files minutes later, and never reports that it has finished.

## Options

None was timed.

| Option | Against |
| --- | --- |
| Keep every snapshot for a fixed time, as other Iceberg catalogs do | A view commits every few seconds, so each cluster pays in storage and metadata size, with or without external readers |
| A durable pin in the log for each load | A read would write to the log |
| A pin in the serving master's memory, released after a timeout | It ends with that master, and it delays the deletions of all tables |

The third was chosen. It reuses the pins of statements, costs nothing without external readers, and its failure is a missing
file, which is an explicit error. Loads within a sixteenth of the lease share one pin, so a master holds at most 17.

## Readers that delete

A read-only catalog does not stop Spark's `remove_orphan_files`, which commits nothing and deletes with its own credentials. View state and retained versions
lie in the table's directory but are not reachable from its metadata. Iceberg's procedures refuse a table with `gc.enabled=false`. The property is stored, for a metadata
file that is registered in another catalog, and the REST catalog adds it to older versions. Moving the state elsewhere would not protect retained versions or running writes.

Trino parses the version from a metadata file's name, and its pattern permits only letters and digits after the UUID. The name therefore lost the underscore before its checksum.
The test checks that form; Trino was not run.
