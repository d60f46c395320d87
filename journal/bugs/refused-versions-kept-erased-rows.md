# A versioned bucket kept erased rows after a refusal, without a message

**Who found it.** An independent model-run test of the recorded leads at 5caccb41.

**How it showed.** After one listing of versions got status 403, the files that were erased in the next hour stayed as noncurrent versions for good. With Object Lock, or without the permission, `expire_snapshots` showed nothing.

**Cause.** A refusal suspended all deletions of versions for an hour, and nothing recorded the skipped keys.

**Fix.** The suspension lasts 10 s, and `RetainedVersions` logs each refused or skipped file before its garbage leaves the log. The leader retries them. Over 1,000 files become one entry, for which it lists the warehouse's delete markers.
`expire_snapshots` reports such entries, and deletes a test object so that the first call already shows a refusal.

| Rejected option | Reason |
| --- | --- |
| Keep the garbage in the log | With Object Lock, each checkpoint would add an entry for the whole retention period |
| Fail the call | The snapshots would stay too, and no lifecycle rule could then remove the rows |
| List the delete markers at each start of a leader | It would remove the versions of files that an operator has deleted by mistake, without any refusal |

No program can delete a version under Object Lock in compliance mode. Cost: a keyspace from cluster version 5, and two to five requests per erasure on S3.

**Test.** `RetainedVersionsTest` and `S3BlobStoreTest.reportsTheRetainedVersionsAndDeletesThemOnceTheBucketPermits`.
