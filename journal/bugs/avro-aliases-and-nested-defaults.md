# Older Avro records missed later aliases and nested defaults

An independent tester compared schema histories with fastavro, before the release of this logic.

| History | Result; expected | Cause |
| --- | --- | --- |
| `{a}`, then `{b default 0}`, then the alias `a` of `b` | `b` was 0; the value of `a` | A known name always outranked an alias |
| `{a, b}`, then `{c alias b, b alias a}` | `b` kept its value; that of `a` | The same |
| A record field with a default, which later gains a field with a default | NULL; that default | A default was decoded without the later versions |

An alias now outranks the name in the version that introduces it, if the writer lacks that name or another alias renames it. A writer of both `a` and `b` keeps its `b` when `a` merely becomes an alias,
because that is the last step of a rename with both fields written. `AvroEvolutionTest` has each case.
