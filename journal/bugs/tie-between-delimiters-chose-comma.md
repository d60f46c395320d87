# A tie between two delimiters chose the comma

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** Below the header `id;name;weight, kg`, `read_csv` split `1;a;2,5` into `1;a;2` and 5. It split a
tab-separated file without a header at the comma of `Smith, John`.

**Cause.** A tie was an error only if every comma stood between digits.

**Fix.** Every tie is an error that names both delimiters, except that `COPY` keeps PostgreSQL's comma as before, and that a
tab after the delimiter is padding. Preferring the delimiter with more fields would misread a column of lists such as
`a|b|c`.

**Test.** `FileDetectionTest.twoDelimitersThatFitEquallyNeedAnOption`.
