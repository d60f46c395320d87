# An S3 listing changed keys with control characters

**Who found it.** An independent model-run test of the dependencies at 39e6f95, as a lead.

**How it showed.** A directory read on Garage took a key with a carriage return for the one with a line feed, and failed with 58030. A key with U+0001 failed the listing.

**Cause.** XML normalizes the first character and cannot represent the second.

**Fix.** Listings request `encoding-type=url`.

**Test.** `S3BlobStoreTest.listsKeysThatXmlCannotRepresent`.
