# An upsert source ignored `binary_handling_mode`

**Who found it.** An independent model-run test of change data at 7144cd23.

**How it showed.** With Debezium's flattened rows, a `BYTEA` column had the characters of the Base64 or hexadecimal text.

**Cause.** Only the envelope `debezium` decoded bytes.

**Fix.** A declared mode applies with every envelope, to values and keys.

**Test.** `ChangeSourceTest.flattenedRowsHaveTheDeclaredEncodingOfBytes`.
