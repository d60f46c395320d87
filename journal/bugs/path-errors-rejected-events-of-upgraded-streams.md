# New JSON path errors rejected the events of upgraded streams

**Who found it.** The upgrade test of streams, in the first full test run after `jsonb_set` and `#-` got the errors of
PostgreSQL. No release had this bug.

**How it showed.** A view of an earlier release turned events into error rows that it had accepted before.

**Cause.** Stored plans name their functions, and the kernels of those names had become stricter.

**Fix.** New plans call `checked_jsonb_set` and `checked_jsonb_delete_path`. The stored names keep their meaning.

**Test.** `UpgradedStreamTest`.
