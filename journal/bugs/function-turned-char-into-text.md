# A user function turned CHAR into TEXT

**Who found it.** An independent model-run test of files and SQL extensions at 5caccb41.

**How it showed.** `RETURN code = 'KI  '` was false for the `CHAR(4)` value `KI`.

**Cause.** The parser stored the display name of the type, which is `text` for every string.

**Fix.** It stores `bpchar` and `varchar`. A stored function has lost that information, so `CREATE OR REPLACE FUNCTION` accepts a change between the character types. An independent model-run test found that the unchanged statement then stopped the outputs that call the function, so restoring these types does not count as a redefinition.
An independent model-run test of rolling upgrades found that a master of 5caccb41 still took them for one, so they are stored only after finalization.

**Test.** `inferred_types.slt`, `StoredFunctionTest` and `ViewBindingTest.functionKeepsItsCharacterTypesOnlyAfterFinalization`.
