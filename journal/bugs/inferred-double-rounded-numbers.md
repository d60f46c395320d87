# An inferred `DOUBLE PRECISION` rounded numbers

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** `read_csv` returned `12345678901234568` for `12345678901234567.89`. `read_parquet` turned 9007199254740993 into ...992 beside a file of floats.

**Cause.** Only the integers of text files were checked.

**Fix.** A fraction is exact if it is its double's shortest spelling, or that double to as many digits; otherwise the output of `%.17g` and NumPy would count as rounded. A rounded one in the sample makes the column `NUMERIC`.
Refusing it was rejected, because PostgreSQL exports each average with 16 or more fraction digits. After the sample, and in Parquet files, it is an error.

**Test.** `FileLoadTest.inferredTypeKeepsAllDigits` and `valueThatTheInferredTypeWouldRoundIsRefused`.
