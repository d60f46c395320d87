# A source never read a backlog over a slow link

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** Behind a link of 1.25 MB/s, a view had no event of a 12 MB backlog after 60 s and 71 MB of replies.

**Cause.** The consumer's request timeout of 5 s covers a whole reply of up to 8 MB, so it discarded and repeated the same fetch.

**Fix.** If a broker keeps sending data while none of its fetches completes (`SlowFetchDetector`), the reader continues with a
quarter of the fetch size, down to 128 KB, and twice the timeout. The first step takes 10 to 25 s, and both values return when the
job restarts. A longer timeout from the start was rejected, because it delays the recovery from a frozen broker. The first fix
reduced only the size, which failed for a record batch that needs more than 5 s, because a broker sends at least one. A link below
26 KB/s is not told from an idle one.

**Test.** `SourceFaultTest.readsBacklogOverSlowLink` and `readsLargeRecordOverSlowLink`.
