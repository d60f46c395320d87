# A statement kept running after its driver closed the connection

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** After psycopg's `close()`, the query was still running 15 s later.

**Cause.** The check for lost clients ignored a closed socket whose last message was Terminate, which drivers send when they
close.

**Fix.** The exception is removed. A client that sends a write and closes without reading the reply can now have it
cancelled. A closed socket behind 16 KiB of pipelined messages is still noticed only when those are read.

**Test.** `ClientsTest.cancelsTheQueryOfAClientThatSendsTerminate`.
