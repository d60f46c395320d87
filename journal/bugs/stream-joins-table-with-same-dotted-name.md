# A stream joined another table with the same dotted name

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** A view that named `routing."eu.hubs"` joined `"routing.eu".hubs`.

**Cause.** Plans, dependencies and some privilege checks identify a table by `Relation.getQualifiedName`, which joined the two
names with a period.

**Fix.** That name quotes a schema that contains a period or a quote. A stored stream that joins a table of such a schema has
the old name, and must be created again.

**Test.** `StreamHistoryTest.joinsTableWhoseDottedNameIsAmbiguous`.
