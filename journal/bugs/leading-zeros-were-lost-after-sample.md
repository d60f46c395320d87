# Leading zeros were lost after the sample

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** `01067` in a second file or after row 20,000 became 1067, and `n` a Boolean. Within the sample, `-007`,
`12E34` and `192.168.100.200` became numbers.

**Cause.** After the sample, a value only had to parse as the inferred type.

**Fix.** The readers apply the rules of inference to every value of an inferred column. Ambiguous codes, JSON Booleans among
numbers and NUL in JSON text are errors. Cost: one pattern match per number.

**Test.** `FileDetectionTest.valueOfAnotherTypeAfterTheSampleIsAnError`, `codesThatResembleNumbersAreNotConverted` and
`jsonValueThatTextCannotRepresentIsAnError`.
