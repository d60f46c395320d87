# A query of a source omitted invalid events

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** `CREATE TABLE AS` stored 2 of 3 events. With a primary key, a query returned the outdated row.

**Cause.** The scan discarded the errors that a view writes to its error table.

**Fix.** The scan fails with the partition, offset and reason, unless the source has `on_invalid_event = 'skip'`. The reason quotes a value, so it is redacted below another role's view.

**Test.** `CompactedTopicTest.invalidEventFailsQueriesUnlessTheSourceSkipsIt`.
