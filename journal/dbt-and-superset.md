# dbt and Superset

Superset 4.1.2 runs in the tests through its REST API. dbt's adapter is in no available registry, so statements in the shape and order of its macros were replayed on Crossdock and on PostgreSQL.
The three statements that had needed macro overrides gave PostgreSQL's replies. dbt itself was not run.

## Views of a rebuilt model

dbt renames the old model, gives the new one its name, and drops the old one with `CASCADE`. It infers from `pg_depend` that the model's views are gone, and creates them anew.
Our views follow names, so they survived, and that creation would fail with 42P07 in every second build.

| Option | Verdict |
| --- | --- |
| Views follow a renamed table | A view is stored as text, and an exchange of tables under a view relies on names |
| Omit views from `pg_depend` | It would be false for every other tool |
| `CASCADE` drops all views that were created on the relation | PostgreSQL's result, but each build would drop other teams' views and stop the streams that read them |
| The same for the views of the relation's owner | Chosen. All models of a project have one owner |

Materialized views are not dropped, because dbt creates them with `IF NOT EXISTS`.

## Materialized views

A rebuild sends `REFRESH`, which was refused. Accepting it without effect would let the next model read stale rows, so it waits until each input's cursor has reached a version that was current during the statement.
`CREATE` still returns an empty view, because its stream starts only after the commit.
