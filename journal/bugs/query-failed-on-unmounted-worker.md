# A query failed on a worker without the warehouse's mount

**Who found it.** The project's list of known issues.

**How it showed.** One worker had an empty mount point in place of a local warehouse. A query with a task there failed with 58P01, although the other workers could read the file.

**Cause.** A missing file counted as a fault of the statement, which no other attempt can avoid.

**Fix.** It counts as a fault of the worker, so the task runs on another one. A check of the warehouse's marker, as [for streams](warehouse-outage-failed-a-view.md), was rejected:
a task does not know whether its file is in the warehouse, and the files of `read_parquet` can be on a mount too. Cost: a file that no worker has gives 58P01 after five attempts instead of one.

**Test.** `TaskFailuresTest`. A run outside the suite used three workers, one with an empty tmpfs over the warehouse.
