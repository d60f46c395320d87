# `ALTER SECRET` left outputs failed after a change of the node secret

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** The views of a source stayed `failed` after the statement that their error had asked for.

**Cause.** The decryption error was 22023, which the coordinator takes as a permanent failure of each output.

**Fix.** It is 58000, so the job restarts until the secret is set, as it does when Kafka rejects a password.

**Test.** `StreamHistoryTest.continuesOnceItsSecretIsSetUnderANewNodeSecret`.
