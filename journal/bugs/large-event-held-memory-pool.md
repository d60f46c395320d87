# One large event held more than the whole memory pool

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** After one event of 12 MB, an idle stream held 288 MB of a 181 MB pool, and a small query failed with 53200.

**Cause.** `SharedReader` reserved 24 times its largest chunk and never reduced that, and `ChunkQueue` reused the grown buffer.

**Fix.** A grown chunk is not reused, and the reservation shrinks after 24 smaller chunks, which takes an idle partition about 15
s.

**Test.** `SourceFaultTest.releasesMemoryOfLargeEvent`.
