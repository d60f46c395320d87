# One input type for scans, and one handler per statement

## Scans

Placement, claims, shared file lists, rows that await upload and connectors all change what a scan reads. A job held a list of splits per scan, and 17 files cast them to files.

`ScanInput` is now all that one scan reads, and each split has a placement hash: that of its path, plus the index of its row group. A shard is the *low* bits of that hash.
With high bits, consecutive row groups could take consecutive shards only at one shard count, and doubling the count would move nearly every row group. With low bits, shard `s`
becomes `s` and `s + count`, and the row groups stay consecutive. The hash is computed and not stored, because a restored backup has other paths.

The first version also had messages that awarded each repeated batch to one attempt. They were deleted unused: [claims](claims.md) repeat a whole late task in pieces instead.

## Statements

A statement was listed in separate switches for dispatch, privileges, audit timing, redaction and read-only transactions, around an executor of 855 lines.

| Option | Result |
| --- | --- |
| An interface per family, with a method for each rule | Each method needs its own switch over the family's statements, so a statement is still listed four times |
| **One typed record per statement, listed by family** | Kept. Authorization is a required argument, and the default audit rule records the statement |

The compiler no longer checks that every statement has a rule, so `StatementHandlersTest` compares the handlers with the permitted subtypes. `StatementScope` still gives access to all services.
