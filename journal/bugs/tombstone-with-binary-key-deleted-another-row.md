# A tombstone with a binary key deleted another row

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** In a topic with JSON values, the tombstone of the Avro key 25 deleted row 2, and that of the 8-byte key 20001331 deleted row 123.

**Cause.** Whatever followed a registry's prefix was parsed as JSON.

**Fix.** Only an object, a string or an integer of 2 to 20 characters is, and never in a key of 8 bytes. Any other key is invalid, so its tombstone goes to the error table.
That includes a JSON Schema serializer's scalar keys of 1 or 3 characters, which have the same bytes as binary ones.

**Test.** `ChangeSourceTest.keyThatCanBeBinaryDeletesNoRow`.
