# One input was read with two decimal separators or date orders

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** `1.234` was a fraction although `1.234,5` followed after the sample or in another file. `03.15.2026` and
`04.01.2026` became 15 March and 4 January.

**Cause.** If the sample decided nothing or was contradictory, each value decided for itself, and each file had its own
sample.

**Fix.** The first value that shows a separator or an order decides, and a contradiction is an error. `InputSampler` decides
on the master for several files, and the plan carries the result in the optional `TextFormat.sample`; an older stored plan
lacks it and decides per file. That result only rejects values: an ambiguous one still needs evidence in its own file. Cost:
the master reads the start of up to 32 files, and a decimal comma that first occurs after the sample needs the option.

**Test.** `FileDetectionTest.inputHasOneDecimalSeparator` and `inputHasOneDateOrder`.
