# Avro defaults that arrive after their events

## Problem

An event lacks a field whose default a later schema declares. If a view reads the event before that schema is registered, it has NULL, and a later query has the default. The value of an event then depends on the time of reading.

## Options

They were compared by reading the code; only the last was built.

| Option | Problem |
| --- | --- |
| Only the writer's schema (75268793) | Consistent, but NULL where Avro has a default |
| Fix the reader's schema when a column is declared | The master must reach the registry, which no statement needs today. A source that is declared before its first schema never gets a default |
| Fix it when an output first reads a schema id | Two workers meet an id at different times, so the master must decide it within a checkpoint, and for each added column. Dropping a view would change its source's rows |
| **Apply all versions, and stop an output whose earlier events change** | A registration can stop a view that has read a column before any schema had it |

## Design

The default is that of the first later version that has one, not that of the latest. So a further version only adds values, and changing a default from `kg` to `lb` stops nothing.
An output stores, with its offsets, the lowest subject version with which any worker has read each schema id. It stops if a column that it reads has a default or a name from a higher version. Offsets of 75268793 count as version 0.
A sink without state continues, because it never revises a row.

A reader polls each subject every 5 s on another thread, so a view can differ from its query for that long. The versions of a subject are cached per process, which keeps a query at two requests per new id.
