"""Creates and changes tables through the REST catalog, and compares each state with the result of SQL."""

import datetime
import os
import subprocess
from collections.abc import Callable
from decimal import Decimal

import pyarrow as pa
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError, CommitFailedException, ForbiddenError, OAuthError, TableAlreadyExistsError
from pyiceberg.transforms import DayTransform
from pyiceberg.types import LongType, StringType


def open_catalog(credential: str) -> RestCatalog:
    uri = os.environ["CROSSDOCK_HTTP_URL"] + "/iceberg"
    return RestCatalog("crossdock", uri=uri, credential=credential, **{"oauth2-server-uri": uri + "/v1/oauth/tokens"})


def run_sql(sql: str) -> list[str]:
    return subprocess.run(["psql", "-XqAtc", sql], check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def assert_rows(sql: str, *expected_rows: str) -> None:
    assert (rows := run_sql(sql)) == list(expected_rows), rows


def assert_raises(expected_type: type[Exception], message_part: str, action: Callable[[], object]) -> None:
    try:
        action()
    except expected_type as error:
        assert message_part in str(error), error
    else:
        raise AssertionError(f"expected {expected_type.__name__}")


SCHEMA = pa.schema([pa.field("id", pa.int32(), nullable=False), ("hub", pa.string()), ("seen", pa.timestamp("us"))])


def create_rows(hub: str, *ids: int) -> pa.Table:
    seen = [datetime.datetime.fromisoformat(f"2026-03-{row_id:02}") for row_id in ids]
    return pa.table({"id": ids, "hub": [hub] * len(ids), "seen": seen}, SCHEMA)


assert_raises(OAuthError, "invalid_client", lambda: open_catalog("writer:wrong"))
catalog = open_catalog("writer:writer+password")

table = catalog.create_table("work.scans", SCHEMA, properties={"comment": "it's written outside"})
assert_raises(TableAlreadyExistsError, "already exists", lambda: catalog.create_table("work.scans", SCHEMA))
with table.update_spec() as update:
    update.add_field("hub", "identity")
table.append(create_rows("Kiel", 1, 2, 3))
run_sql("INSERT INTO work.scans VALUES (4, 'Ulm', NULL), (5, 'Ulm', NULL)")
assert_raises(CommitFailedException, "main", lambda: table.append(create_rows("stale", 9)))
table.refresh().delete("id = 2 or id = 4")
table.upsert(create_rows("Jena", 3, 6), join_cols=["id"])
assert_rows("SELECT id, hub FROM work.scans ORDER BY id", "1|Kiel", "3|Jena", "5|Ulm", "6|Jena")
assert_rows("SELECT row_count FROM work.\"scans$snapshots\" ORDER BY valid_from", "3", "5", "3", "4")
assert_rows("SELECT obj_description('work.scans'::regclass)", "it's written outside")

with table.update_schema() as update:
    update.update_column("id", LongType()).rename_column("hub", "city").delete_column("seen").add_column("note", StringType())
table.append(pa.Table.from_pylist([{"id": 2**40, "city": "Hof", "note": "new"}], table.schema().as_arrow()))
assert_rows("SELECT * FROM work.scans WHERE id > 5 ORDER BY id", "6|Jena|", f"{2**40}|Hof|new")
assert sorted(table.scan().to_arrow()["id"].to_pylist()) == [1, 3, 5, 6, 2**40]
snapshot_id = table.metadata.current_snapshot_id
assert_raises(BadRequestError, "tags", lambda: table.manage_snapshots().create_tag(snapshot_id, "v1").commit())

with catalog.create_table_transaction("work.draft", SCHEMA) as transaction:
    transaction.append(create_rows("Kiel", 1, 2))
    with transaction.update_spec() as update:
        update.add_field("seen", DayTransform())
    assert not catalog.table_exists("work.draft")
catalog.rename_table("work.draft", "work.final")
assert_rows('SELECT count(*) FROM work."final$partitions"', "2")
catalog.drop_table("work.final")
assert_rows("SELECT tablename FROM pg_tables WHERE schemaname = 'work'", "scans")

# Privileges and column types apply as in SQL.
run_sql("""CREATE TABLE guarded (code varchar(3), size smallint, attributes jsonb, price numeric, delay interval);
           INSERT INTO guarded VALUES ('a', 1, '{"b": 1}', 1.50, '2 days'), ('b', 2, NULL, NULL, NULL);
           GRANT SELECT ON guarded TO writer""")
guarded = catalog.load_table("public.guarded")


def append_row(**values: object) -> None:
    guarded.append(pa.Table.from_pylist([values], guarded.schema().as_arrow()))


assert_raises(ForbiddenError, "permission denied", lambda: append_row(code="c"))
run_sql("GRANT INSERT ON guarded TO writer")
assert_raises(ForbiddenError, "permission denied", lambda: guarded.delete("size = 2"))
assert_raises(ForbiddenError, "owner", lambda: guarded.update_schema().delete_column("size").commit())
assert_raises(ForbiddenError, "permission denied", lambda: catalog.create_table("closed.new", SCHEMA))
assert_raises(BadRequestError, "too long", lambda: append_row(code="long"))
assert_raises(BadRequestError, "out of range", lambda: append_row(size=70_000))
assert_raises(BadRequestError, "invalid JSON", lambda: append_row(attributes="{"))
append_row(code="c", attributes='{"z":1,"a":2}', price=Decimal("2.25"))
run_sql("GRANT DELETE ON guarded TO writer")
assert_raises(BadRequestError, "NUMERIC without a scale", lambda: guarded.delete("size = 2"))
assert_rows("SELECT price FROM guarded ORDER BY code", "1.50", "", "2.25")
run_sql("ALTER TABLE guarded DROP COLUMN price")
guarded.refresh().delete("size = 2")
assert_rows("SELECT * FROM guarded ORDER BY code", 'a|1|{"b": 1}|2 days', 'c||{"a": 2, "z": 1}|')


def append_file_of_other_table() -> None:
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(next(iter(catalog.load_table("work.other").scan().plan_files())).file)


run_sql("CREATE TABLE work.other WITH (partitioning = 'city') AS SELECT * FROM work.scans; GRANT SELECT ON work.other TO writer")
assert_raises(ForbiddenError, "write.data.path", append_file_of_other_table)
