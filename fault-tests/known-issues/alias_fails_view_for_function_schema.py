"""docs/access-control.md: the reader of a plain view needs no privilege on what the view uses.

Trigger: a materialized view has a WITH query with a column list, whose name is that of a function that only its plain view calls.
The owner of the materialized view lacks USAGE on that function's schema.
Expected: the materialized view runs, as in the previous release.
Observed: it is created, and fails with "permission denied for schema".
--control gives the WITH query another name.
"""
import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_main

QUERY_NAME = "masked" if IS_CONTROL else "mask"


def main() -> None:
    with Cluster("--masters", "1", "--workers", "1", "--brokers", "0", "--master-memory", "512MB", "--worker-memory", "512MB") as cluster:
        cluster.run_sql("CREATE USER analyst PASSWORD 'password-1'; GRANT ALL ON SCHEMA public TO analyst; CREATE SCHEMA private;"
                        "CREATE FUNCTION private.mask(value text) RETURNS text RETURN left(value, 1);"
                        "CREATE TABLE people AS SELECT 'Zoe' AS name;"
                        "CREATE VIEW initials AS SELECT private.mask(name) FROM people; GRANT SELECT ON initials TO analyst")
        with cluster.connect(user="analyst", password="password-1") as analyst:
            analyst.execute(f"CREATE MATERIALIZED VIEW letters AS WITH {QUERY_NAME}(letter) AS (TABLE initials) SELECT * FROM {QUERY_NAME}")
            try:
                analyst.execute("REFRESH MATERIALIZED VIEW letters")
            except psycopg.errors.ObjectNotInPrerequisiteState:
                check_promise(False, f"the view is {cluster.run_sql('SELECT state, error FROM system.streams')}")


run_main(main)
