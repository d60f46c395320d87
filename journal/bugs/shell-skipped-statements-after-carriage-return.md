# The shell skipped the statements after a comment and a carriage return

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** In a script whose lines end with a carriage return alone, `crossdock sql` ran nothing after the first `--`
comment, and exited with 0.

**Cause.** The shell's splitter ended a comment only at a line feed, unlike the master's lexer.

**Fix.** Either character ends it.

**Test.** `StatementSplitterTest.endsACommentAtACarriageReturn`.
