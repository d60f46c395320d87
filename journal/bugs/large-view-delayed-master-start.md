# A large view delayed a master's start

**Who found it.** An independent model-run test of the operator's tools at 6882ecd. No release has the bug.

**How it showed.** After `CREATE VIEW` with 80,000 `EXISTS` conditions and the word "of" in its text, a restarted master overflowed its stack about 20 times in a minute before it became ready. Once it was still not ready after 150 s.

**Cause.** `CatalogUpgrade` planned every view whose text might have `AS OF` at every start, because nothing recorded that its binding was complete. It did not catch a stack overflow.

**Fix.** A binding records whether it is complete, so a new view is never planned at a start, and a valid old one once. A view that overflows the stack is skipped like any invalid one.

**Test.** `ViewBindingTest.upgradeSkipsViewThatOverflowsTheStack`. It was not seen failing: in the runs without the fix, the overflow came earlier, in code that converts it to an error. Which
recursion overflows depends on the JIT compiler. The original case has no overflow now.
