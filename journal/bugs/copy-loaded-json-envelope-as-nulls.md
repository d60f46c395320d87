# COPY loaded an enclosing JSON object as a row of NULLs

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** `COPY` of `{"data": [...]}` succeeded with one row of NULLs, and none of the enclosed rows.

**Cause.** Unknown keys are ignored, and only a Kafka source rejected an object that had no others.

**Fix.** `COPY` fails if no key of a whole file names a column, unless `empty_rows` is set. The rule of sources would refuse
a column list of optional keys.

**Test.** `FileDetectionTest.copyOfJsonWithoutAnyColumnIsAnError`.
