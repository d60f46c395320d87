# A cancelled job stayed running while its client did not read

**Who found it.** An independent model-run test of the web UI at 39e6f95.

**How it showed.** Cancel seemed to have no effect on an idle cursor or a blocked `COPY TO STDOUT`.

**Cause.** Only the session's thread recorded the end of a query, at its next read.

**Fix.** The cancellation finishes the job itself. The client still gets the rows that the master has already fetched, and
then 57014.

**Test.** `ClientsTest.cancelsAJobWhoseClientDoesNotRead`.
