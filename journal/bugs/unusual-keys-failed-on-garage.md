# Keys with an empty segment or a control character failed on Garage

**Who found it.** An independent model-run test of the dependencies at 39e6f95, as a lead.

**How it showed.** Each request for a key with `//` failed with 403. An export to a key with U+0001 did not return within a
minute.

**Cause.** The SDK's Apache client sends `//` as `/%2F` after the request is signed. The reply that starts a multipart upload has
the key in XML, which cannot represent U+0001.

**Fix.** `S3HttpClient` sends paths with `//` through the SDK's `url-connection-client`, a new dependency, which leaves them
unchanged. A multipart upload of a key that XML cannot represent fails at once.

**Test.** `AddedObjectTest.exportsToAKeyWithAnEmptySegment` and `S3BlobStoreTest.startsNoUploadOfAKeyThatXmlCannotRepresent`.
