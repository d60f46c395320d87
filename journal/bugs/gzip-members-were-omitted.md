# `COPY` omitted the gzip members after a damaged header

**Who found it.** An independent model-run test of clients and connectors at 39e6f95.

**How it showed.** Of three concatenated members, only the first was loaded if the second header was damaged or truncated.

**Cause.** The JDK's `GZIPInputStream` takes any error in a later header for the end of the stream.

**Fix.** Commons Compress, which was already an indirect dependency, decompresses and reports it. Any bytes after the last
member are now an error.

**Test.** `TextInputTest.damagedHeaderOfLaterGzipMemberIsAnError`.
