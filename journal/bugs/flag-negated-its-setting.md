# A flag turned off a setting that the file had turned on

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** With `allow-plaintext=true` in the file and `--allow-plaintext`, the master refused to start.
`--s3-default-credentials` had the same fault.

**Cause.** picocli sets a boolean flag to the opposite of its default, and the file supplies the default.

**Fix.** Both flags have the fallback value `true`.

**Test.** `NodeCommandsTest.keepsASettingThatAFlagRepeats`.
