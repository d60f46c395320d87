# A view called a function of another schema

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** A reader created a function in an earlier schema of a view's search path, and the view returned its hidden rows. After `OWNER TO`, a view called the new owner's function of the same name.

**Cause.** The binding of a view had the schemas of its relations, but each use searched the path for functions, with the current owner as `"$user"`.

**Fix.** `ViewBinding.functions` has the schema of each function that the text calls. The names come from the parser, so they include the parts that a description does not plan. The component needs format 5: finalization binds the earlier views to the functions that they call then.
For a function that is missing then, the view searches its path; at first it stayed 42883 after the function was created again.

**Test.** `ViewBindingTest.keepsTheSchemaOfItsFunction`, `keepsItsFunctionAfterOwnerChange`, `findsAFunctionThatWasMissingAtTheFinalization` and `finalizationBindsTheFunctionsOfEarlierViews`.
