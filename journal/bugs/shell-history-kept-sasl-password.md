# The shell's history kept `sasl_password`

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** A refused `CREATE SOURCE ... WITH (sasl_password = '...')` was written to the history file.

**Cause.** The filter required a word boundary before `password`, and `_` is a word character.

**Fix.** Any input that contains `password` or `secret` is omitted.

**Test.** `OperationsTest.shellHasCompletionHistoryAndAProgressBar`.
