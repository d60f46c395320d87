# The page cache of a spilled window thrashed while memory was free

**Who found it.** An independent model-run test of [the fix for distant window values](distant-window-values-did-not-spill.md).

**How it showed.** Six `lag` calls with random offsets of up to 100,000 rows took 4.2 s at f0d47fe, and reached a timeout of 40 s after that fix.

**Cause.** The calls of a partition divided a fixed cache of two working sets. Once a call's offsets spanned more, it read its pages again for each output batch.

**Fix.** The cache grows by one page whenever an evicted page is read again. Memory beyond the fixed size is reserved only if it is free, and is revocable.

Single runs over 2.5 million rows with a text of 32 bytes, with a 256 MB worker on a loaded machine:

| Code | Six calls, offsets up to 100,000 | One call, up to 300,000 | One call, up to 700,000 |
| --- | --- | --- | --- |
| f0d47fe | 4.2 s | 53200 | Not run |
| Fixed cache | Over 40 s | 3.1 s | Over 40 s |
| Growing cache | 14.3 s | 3.1 s | 3.4 s |

The six calls are still slower than at f0d47fe. A worker of 384 MB took 14.2 s, so the remainder does not seem to depend on memory; it was not profiled.

**Test.** `PageValueCacheTest`.
