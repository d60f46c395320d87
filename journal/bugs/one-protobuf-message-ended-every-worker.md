# One Protobuf message ended every worker

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** A message of 800 KB with 200,000 elements of a type with 120 fields filled a heap of 1 GB, although no column read them.

**Cause.** The decoder built every field, also the absent and the undeclared ones, without a bound. Avro did the same for values that take no bytes.

**Fix.** `FieldSelection` tells both decoders which fields the columns read, and they skip the rest. `ProtobufReader` replaces `DynamicMessage` for that.
A message is invalid above 64 MB of decoded values or 32 MB of converted JSON, and a parsed JSON message above 2 million tokens. Many small messages can expand as well, so the decoder returns the rest of a chunk to its reader after 16 MB. Damage inside an undeclared Protobuf field no longer invalidates its event.

**Test.** `SchemaRegistryTest.absentFieldsCannotExhaustTheHeap` and `smallMessagesWithLargeRowsAreDecodedInParts`.
