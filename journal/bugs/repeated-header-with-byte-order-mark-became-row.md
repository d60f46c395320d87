# A repeated header with a byte order mark became a row

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** Two concatenated files of text columns, each with a byte order mark, were read with the second header as
data.

**Cause.** Only the first mark is removed, so the second header differed from the first.

**Fix.** A row that starts with the mark is a repeated header if its other fields equal the header's.

**Test.** `FileDetectionTest.repeatedHeaderWithByteOrderMarkIsAnError`.
