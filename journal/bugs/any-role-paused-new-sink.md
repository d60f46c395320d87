# Any role could pause a sink that was newer than its snapshot

**Who found it.** A model-run review of the privilege checks.

**How it showed.** Under `REPEATABLE READ`, `PAUSE JOB` and `RESUME JOB` of another role's sink succeeded for a role without grants, and `DROP SINK`
gave XX000.

**Cause.** The check looked for the sink's error table, which the snapshot lacked, and passed when it found none. The statement then found the sink
among the current outputs.

**Fix.** `StreamStatements` checks the owner of the output that it has resolved. A table of the output that the snapshot lacks is 40001.

**Test.** `PrivilegeTest.deniesStreamThatIsNewerThanSnapshot`.
