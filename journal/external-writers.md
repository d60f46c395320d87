# Writers outside the cluster

## Problem

A Spark job that has not moved yet could not write a shared table: the REST catalog was read-only. Snowflake and Trino 476 could not log in without OAuth 2,
and an incremental reader of a sink's table failed once it was five snapshots behind.

## Options for a commit

Only the third was built, so the first two have no timings.

| Option | For | Against |
| --- | --- | --- |
| Store the client's metadata, as other catalogs do | No data is copied; snapshot ids and summaries survive | Restore points, column totals and checksums all assume our own commits. Each would need a second implementation |
| Adopt the client's data files in a snapshot of ours | No data is copied | Wrong bounds or partition values give wrong answers, and nothing checks `SMALLINT`, `VARCHAR(n)` or JSON |
| Take the difference of the client's manifests, and copy the added files with `INSERT` | Every check of SQL applies, and files get our sort order, sketches and Bloom filters. Clients need write access only to a staging directory | Each byte is written twice, and the request lasts as long as the copy |

The added files become a table that exists only within the transaction, so they are read by field id. Streaming writers find their last commit in snapshot
summaries, which we do not keep. They are refused, because a restart would repeat rows.

The protocol's requirements are checked once, when the request arrives. Checking them again after the copy would fail every commit beside a sink, so the commit
then follows the rule of `MERGE`: concurrent appends are ordered after it, and a row change fails it. We considered ignoring the requirement for appends.
Two PyIceberg upserts of one new key are both appends, and would have stored it twice.

## Wrong guesses

- We expected to serve format version 3. PyIceberg 0.11.1 cannot write it, so tables without its features appear as version 2.
- We expected clients to accept the new UUID that `CREATE TABLE` assigns. Both compare it after the commit, and raised an error although the table was written.
- The first check of the staging directory reused `FileLocations.isInside`, which accepts a symbolic link inside that points outside. Its unit test found that.

## Tokens and snapshots

A token is signed with the node secret and the role's verifier, so no master stores it. Renewal needs the password again: otherwise a user whom LDAP has disabled could renew for ever.

Keeping every snapshot for the default retention of three days would be 130,000 per sink, in a metadata file that each checkpoint rewrites. Only a table that sets
`snapshot_retention` keeps them, and at most 1,000. Expiry read the manifest list of every retained snapshot; it now skips those that are newer than all expired ones and have a retained parent.
