# A delayed PutObject replaced a later export

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** A proxy held the first attempt of a `COPY TO`, and delivered it after a second export to the same key. The
object then had the first export.

**Cause.** A `PutObject` is idempotent only for a key that is written once.

**Fix.** `COPY TO` and a starting master's claim use a multipart upload at any size, which completes at most once. That costs two
more requests. Garage refuses an empty part, so an export of 0 bytes copies a hidden empty object and then deletes that, which
makes a duplicate of the copy fail. Sending a `PutObject` only once would not help: a request whose statement has failed can arrive late too.

**Test.** `S3BlobStoreTest.delayedRequestDoesNotUndoALaterReplacement` and `delayedRequestOfAnEmptyObjectDoesNotUndoALaterReplacement`.
