# An upload that failed with status 200 was committed

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** A proxy answered an upload with status 200 and an empty or an error body. The `INSERT` succeeded, and later
scans failed with 58P01.

**Cause.** The SDK returns a response without values for such a reply, and `S3Upload` ignored the response. In the same way, an
empty reply ended a listing early, was read as an empty object, or confirmed a deletion. After `NoSuchUpload`, any object of the
same size counted as the upload's.

**Fix.** Each of these requests requires its result (an entity tag, an upload id, `IsTruncated`, a key's outcome) inside the retry
loop. Batch deletions are no longer quiet, so their replies list up to ten keys. A multipart upload recognizes its object by a
random token in the user metadata.

**Test.** `S3BlobStoreTest.repeatsRequestThatReceivesAnEmptyReplyWithStatus200`, `repeatsPutThatReceivesAnErrorWithStatus200` and
`acceptsAnUnknownUploadOnlyIfItHasWrittenTheObject`.
