# Limits of access control

## Every role can list relations, columns and grants

Kept. PostgreSQL's `pg_class`, `pg_attribute` and ACL columns are public too, and drivers read them. They hold no row. View definitions, job texts
and counters, which can hold values, need a privilege; `PrivilegeTest` checks that.

## Storage credentials bypass grants

Kept. An external Iceberg reader opens the files itself, so no check of the cluster is on its path. The catalog hands out no credentials:
a role has them only if the operator gives them.

## The Iceberg catalog serves a temporary table

Kept. `ExternalCatalog.loadTable` requires `SELECT` and `USAGE`, so another session gets the table only as its owner, a member or grantee
of the owner, or a superuser. A role without grants can no longer [create one](../bugs/temporary-tables-fill-warehouse.md), and so cannot take a reader lease either.

## NOLOGIN removes no privilege

Kept. It is the attribute of every group role, whose privileges its members use, and it means the same in PostgreSQL. `REVOKE` and
`DROP ROLE` remove access, also from open sessions.

## Dropped secrets and upgraded outputs

Restored. `DROP SECRET` fails while a source uses the secret, and the upgrade gives an output of the first release all privilege checks.

## Any role can use the warehouse's space and delay erasure

Restored for a role without grants. It can neither [create a temporary table](../bugs/temporary-tables-fill-warehouse.md) nor
[pin files](../bugs/role-without-grants-stopped-file-deletion.md). A `REPEATABLE READ` transaction of any other role keeps
[only the tables that it can use](../bugs/unrelated-reader-delayed-every-erasure.md). Dropping the role releases the files.

## A session can change its role's timeouts

Kept. `ALTER ROLE ... SET` gives an initial value, as in PostgreSQL. A longer statement loses no data and discloses none, and a superuser can cancel its job.
The limit that a role cannot raise is its resource group's `max_statement_timeout`, and the manual presents no other timeout as a limit.

## A writer can fill the warehouse

Kept. Neither the brief nor the manual promises a quota, and a role needs a grant to write at all. A full warehouse fails writes with an explicit error and
holds streams at their last checkpoint, which the brief allows under overload: no event is dropped, and no write appears in part.

## A first grant can give 40001

Kept. A `REPEATABLE READ` transaction whose role had no privilege at its snapshot cannot read a version that expired, or a table that was dropped, before its first grant. The grant applies, as the manual
promises: the statement passes its privilege check, and the repeated transaction succeeds. The brief allows an explicit error in place of an answer. To return those rows, their files would have to stay for any
role that can log in, which was [a security bug](../bugs/role-without-grants-stopped-file-deletion.md). Taking the snapshot at the grant instead would change what the transaction reads.

## Durations and the totals of nodes include hidden rows

Restored for [`system.worker_counters`](../bugs/worker-counters-showed-hidden-work.md). Kept for durations, which every client can measure itself, and for the CPU, memory and disk totals of `system.nodes`,
which `/metrics` and the web UI show to every role. The manual states both.
`PrivilegeTest.totalsOfNodesExcludeTheWorkOnHiddenRows` is an expected failure.

## A staged statement commits after a revocation

Restored for definitions, which now include [`CREATE TABLE AS`](../bugs/staged-table-committed-after-revocation.md). Kept for the rows of a finished `INSERT`, `UPDATE` or `DELETE`:
the manual applies a change from the next statement, and these were authorized when they ran.

## A syntax error quotes a secret

Kept. `CREATE SECRET 'value'` returns the value to the client that has just sent it. In a trial, no file in the cluster's directory, which includes its logs, had the value.
