# An added S3 object stayed unreadable after an upload of the same content

**Who found it.** An independent model-run test of the fix for overwritten added files, which had caused it.

**How it showed.** A multipart upload replaced an added object with the same bytes. Each scan that missed the caches then
failed with 58030.

**Cause.** The master cached an object's entity tag for 10 minutes, and readers refuse any other. The tag also depends on how
the object was uploaded.

**Fix.** The first fix discarded the cached tags after a failure, so one statement per master still failed. Each scan now looks up its
added objects, and compares the size and the footer if the tag is new. That also ends the 10 minutes in which caches hid an
overwrite. The cost is a request per selected object and scan, 16 at a time, or one listing for a directory with 200 of them.

**Test.** `AddedObjectTest`.
