# Four kinds of error quoted the hidden rows of a view

**Who found it.** An independent model-run test of the operator's tools and access control at f0d47fe.

**How it showed.** A role with `SELECT` on only a view got 22P02 with a hidden value if the view failed in a recursive query, in a subquery in
`LIMIT`, or on a line of `read_csv`. It also read such a value in `system.streams.error` of its own materialized view that joined the view.

**Cause.** `ErrorRedaction` wrapped only the expressions of a view's finished plan. The first two run before that, a file's parser is no expression,
and streams were exempt.

**Fix.** A plan that runs during the conversion of another role's view is redacted too, and so are the sampling and the scan of its text files.
Stored plans of text scans have one more field, which is false in earlier ones.

A stream's plan is unchanged. Its master replaces the message when it records a failure on a joined row, unless the output's owner can select all
joined tables. That also covers the plans of earlier releases. Such an owner loses the message for its own expressions on joined rows too.
Errors that were stored earlier stay until the output resumes.

**Test.** `AccessControlTest.errorOfViewExpressionQuotesNoValueToReader` and `errorOfFileInViewQuotesNoValueToReader`, and
`StreamSafeguardsTest.errorOfOutputQuotesOnlyTablesThatItsOwnerCanSelect`.
