# Events and JSON functions put NUL into `TEXT`

**Who found it.** A model-run test of 20858241. The project's record listed the replacement that followed as a wrong answer of 5caccb41.

**How it showed.** After an event with `\u0000`, psql showed only the prefix of the value, and `COPY FROM` refused the table's own export.
5caccb41 replaced NUL with U+FFFD, so two different keys fell into one group, and psql still truncated the text of Parquet files.

**Cause.** Text files and parameters were checked for NUL. Events, JSON functions, `convert_from` and results were not.

**Fix.** Events, JSON functions and `convert_from` refuse NUL in `TEXT` with 22021, so such an event becomes an error row with its payload. `json`, `jsonb` and `bytea` keep their values.
Text in Parquet files is read as it is stored, because tables can have it. The protocol's text format does not allow NUL, so `RowEncoder` refuses such a value; the binary format sends it exactly.
Error tables, system tables and Kafka headers as text still replace NUL, because a message or an unread header must not fail a statement or an event.

The costs: an upgraded view rejects new events of a kind that it had accepted, and each result value in text format is searched for NUL, eight bytes at a time.

| Rejected option | Reason |
| --- | --- |
| U+FFFD, or removing NUL | Different values become equal |
| Keeping the six characters of the escape | The value can exceed a `VARCHAR(n)` that it fitted |
| Accepting NUL in `COPY FROM` | Clients still truncate the value |
| Refusing NUL in the Parquet reader | No statement could read or clean such a table |
| PostgreSQL's 22P05 for JSON | A master of 5caccb41 could not decode that SQLSTATE in a worker's message |

**Test.** `NulCharacterTest`, `JsonDecoderTest.rejectsNulInTextAtAnyDepth` and `ValueFormatsTest.sendsTextWithNulOnlyInBinaryFormat`.
