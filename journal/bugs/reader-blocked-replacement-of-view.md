# A reader of a view blocked its replacement

**Who found it.** An independent model-run test of access control.

**How it showed.** A role created a materialized view of another role's plain view. The owner's `CREATE OR REPLACE VIEW` then failed with 2BP01,
so the owner could not narrow what the view discloses.

**Cause.** The refusal asks the user to pause the output first, but applied also to outputs that the user may not pause.

**Fix.** Only an output that the user can pause refuses the statement. Any other fails before its next commit, as after `DROP VIEW`.

**Test.** `StreamSafeguardsTest.outputOfAnotherRoleDoesNotBlockReplacementOfView`.
