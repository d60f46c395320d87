# The checks of a stream's owner omitted its functions

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** A view whose function called `current_user` changed its owner and kept the earlier owner's rows. A view went on after its owner had lost `USAGE` on a function's schema.

**Cause.** Both checks covered only the texts and relations of the output and its plain views.

**Fix.** `usesCurrentUser` searches the bodies too. `PlannedFunctions` checks `USAGE` at each checkpoint and owner change, for the role whose text has the call. It parses the texts only if that role lacks a schema.
The first version took each name before a parenthesis for a call, so `WITH mask(letter) AS ...` failed a view. The parser now lists the calls.

**Test.** `OutputBindingTest.ownerOfViewWhoseFunctionCallsCurrentUserCannotChange`, `viewNeedsUsageOnTheSchemaOfEachFunctionThatItCalls` and `aliasWithColumnListIsNoCallOfAFunction`.
