# The PostgreSQL catalog quoted other rows, and differed from INSERT

An independent tester found these before the catalog was released.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A role with only `INSERT` read a stored row in the error of an exclusion constraint | The driver's message includes the detail, which PostgreSQL checks against the catalog's account | The driver omits the detail |
| `ip = '10.0.0.1'` found no row | The cast of `inet` to text appends `/32` | A type that Crossdock lacks is read by its output function |
| A row bypassed an `INSERT` rule; a `GENERATED ALWAYS` column took a given value | The write is a `COPY` | Both are refused |


| `char(4)` lost its padding | The cast to text | No cast, and no pushdown for such a column |
| A scan mixed two tables after a swap of schemas, read part of an attached partition, or rounded a widened column | Names and partitions follow the latest catalog, not the snapshot, and the columns were read before the lock | The master compares the definition after its lock and snapshot. Each reader checks the relation's OID, and reads only the known partitions |

A reader resolves the name twice within one parse, so two swaps within that time could still go unnoticed. `ForeignPostgresTest` has a test for each row, but none for the readers' check. The tests were written from the tester's reproductions, and were not run on the earlier code.
