# An inferred `DOUBLE PRECISION` rounded numbers

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** `read_csv` returned `12345678901234568` for `12345678901234567.89`. `read_parquet` turned 9007199254740993 into ...992 beside a file of floats.

**Cause.** Only the integers of text files were checked.

**Fix.** A fraction is exact if it is its double's shortest spelling, or that double to as many digits; otherwise the output of `%.17g` and NumPy would count as rounded. A rounded one in the sample makes the column `NUMERIC`.
Refusing it was rejected, because PostgreSQL exports each average with 16 or more fraction digits. After the sample, and in Parquet files, it is an error.

**Cost.** The first version printed each long double to compare it. A sum over 2 million rows of three 17-digit columns then took 3.1 to 4.5 CPU-seconds, against 1.0 to 1.6 in 75268793 (four alternating runs on a busy machine).
One fused multiply-add now shows that a value is within half of its last digit, and the same query took 1.0 to 2.0 in four later runs. The first run of each is the slowest. JSON files still print such values, and were not measured.

**Test.** `FileLoadTest.inferredTypeKeepsAllDigits` and `valueThatTheInferredTypeWouldRoundIsRefused`.
