# `read_csv` rounded integers with thousands separators

**Who found it.** A model-run test of 20858241.

**How it showed.** `"9,007,199,254,740,993"` was read as 9007199254740992.

**Cause.** Such an integer is inferred as `DOUBLE PRECISION`, and the rounding check covered only values inferred as `BIGINT`. The check also
compared with the shortest decimal form of the double, so it accepted 1234567890123456800, whose double is 1234567890123456768.

**Fix.** The check removes the separators and compares with the exact value. A column becomes `BIGINT` only if a sampled integer needs it.
Inferring `BIGINT` for all grouped integers was tried earlier and rejected: it refuses a fraction after the sample, which was read before.
The first fix missed integers that a spreadsheet saves with `.0` or `.00`; generated variants of a sample file showed it.

**Test.** `CsvInferenceTest.groupedIntegerIsExactOrAnError` and `fractionAfterSampleOfGroupedIntegersIsRead`.
