# A flattened Debezium row stored the TOAST placeholder

**Who found it.** An independent model-run test of connectors at 5caccb41, by reading.

**How it showed.** With `envelope = 'upsert'`, an update replaced an unchanged large value with `__debezium_unavailable_value`.

**Cause.** Only `envelope = 'debezium'` checked for it.

**Fix.** Both envelopes do. A JSON value of an upsert source is searched for the text, and leaves the fast path if it has it.

**Test.** `RecordDecoderTest.placeholderOfAFlattenedRowIsFatal`.
