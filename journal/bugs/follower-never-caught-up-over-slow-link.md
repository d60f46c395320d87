# A follower never caught up over a slow link

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** A master that had missed 10 MB of entries was not ready after 90 s behind a link of 1.25 MB/s.

**Cause.** A Raft call of up to 16 MB had one timeout of 3 s. Each repetition queued behind the expired copies.

**Fix.** A call is sent in parts of 256 KiB, each with its own timeout, so the probes between masters also pass between the
parts. A longer timeout alone would not do: the probes would wait behind the call, and close the connection after 5 s. Cost:
one round trip per part, and a new message between masters. A link needs about 90 KB/s.

**Test.** `RaftMetadataLogTest.followerCatchesUpOverLinkThatIsSlowerThanTheCallTimeout`.
