# Five modules for the master

## Problem

`master` had 30,000 lines. Ten of its eleven packages formed one cycle, and its 37 keyspaces were declared in 22 files across them.
The scheduler and the checkpoint coordinator were both due for a redesign, and neither could be compiled or tested without the other.

## Decision

`metadata`, `metastore`, `scheduler`, `streaming` and `master` are Maven modules, and each uses only earlier ones. Packages with an
ArchUnit rule would have needed fewer moves, but a module also makes the compiler refuse a reverse dependency.
`metastore` declares 34 keyspaces; the other three belong to the log and are in `metadata`.

Most cycles disappeared when each stored record moved below the code that acts on it: `StreamCatalog` below the coordinator,
`DurableJob` below its manager, `SessionSettings` and `ScramVerifier` below the session. These needed a change of code:

| Reverse dependency | Change |
| --- | --- |
| `SqlTransaction` used `MasterContext` and the job registry | It takes the interfaces `TransactionServices` and `TransactionJob` |
| `SqlTransaction` and `TableCommit` resolved table names through `StatementScope` | The scope resolves the name and calls them |
| `StreamManager` created the stream statements | The statement executor creates them, and `StatementStager` is deleted |
| `StreamCatalog` read stored startup offsets through the class that asks Kafka | `StartupOptions` parses the stored options |
| The authorizer and `COPY` called `Procedures`, which runs statements | The shared checks moved to `TableProcedures` and `StatementScope` |

The cost is visibility: many package-private members are now public. They were selected from the compiler's resolved references, so only
members that another package uses, and the types in their signatures, changed.

## Wrong guesses

- **Moving a stored record needs a migration.** It does not. `RecordCodec` stores component names and, for a sealed interface, the
  record's simple name. Only a rename changes the format.
- **All migrations fit in `metastore`.** `CatalogUpgrade` resolves view queries and `UuidFileUpgrade` runs rewrite jobs, so both need the
  statement layer. Each module that has migrations keeps them in its `migration` package instead.
- **Removing `bench` from the exemptions checks it.** `bench` is not on the classpath of `cli`, so the exemption had no effect. It now has
  its own cycle test.
