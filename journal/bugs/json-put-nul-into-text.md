# Events and JSON functions put NUL into `TEXT`

**Who found it.** A model-run test of 20858241.

**How it showed.** After an event with `\u0000`, psql showed only the prefix of the value, and `COPY FROM` refused the table's own export.

**Cause.** Text files and parameters were checked for NUL. Events, JSON functions and `convert_from` were not.

**Fix.** They replace NUL with U+FFFD, as the reasons in error tables already did. `json`, `jsonb` and `bytea` keep their values, so their
hashes are unchanged. The costs: NUL and U+FFFD fall into one group, and no `TEXT` names a JSON key with NUL. Text in Parquet files is read
as it is stored.

| Rejected option | Reason |
| --- | --- |
| An error, as in PostgreSQL | Tried earlier: an upgraded view rejected events that it had accepted |
| Removing NUL | `a\u0000b` would equal `ab` |
| Keeping the six characters of the escape | The value can exceed a `VARCHAR(n)` that it fitted |
| Accepting NUL in `COPY FROM` | Clients still truncate the value |

**Test.** `NulCharacterTest` and `JsonDecoderTest.replacesNulInTextAtAnyDepth`.
