# An added S3 object stayed unreadable after an upload of the same content

**Who found it.** An independent model-run test of the fix for overwritten added files, which had caused it.

**How it showed.** A multipart upload replaced an added object with the same bytes. Each scan that missed the caches then
failed with 58030.

**Cause.** The master caches an object's entity tag for 10 minutes, and readers refuse any other. The tag also depends on how
the object was uploaded.

**Fix.** A statement that fails with 58030 makes its master discard the cached tags, so the next scan compares the size and
the footer. The first scan still fails. Avoiding that would cost a request per file and scan. A stream that loads such a
joined table restarts until the tag is discarded or expires.

**Test.** `AddedObjectTest`.
