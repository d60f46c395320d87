# CREATE OR REPLACE VIEW changed the owner and removed the grants

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** After a member of the owner's role replaced a view, the owner and the grantees got 42501. After a superuser did, the view ran
with a superuser's privileges.

**Cause.** `CatalogStatements.createView` dropped the old entry with its grants, and created one for the statement's user.

**Fix.** The new entry takes the owner and the grants of the old one, as a replaced table does.

**Test.** `ViewBindingTest.replacedViewKeepsOwnerAndGrants`.
