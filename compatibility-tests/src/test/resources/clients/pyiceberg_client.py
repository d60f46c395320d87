"""Prints the rows of the tables in argv, which it reads through the REST catalog."""

import datetime
import os
import sys

from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import ForbiddenError, NoSuchNamespaceError, NoSuchTableError, UnauthorizedError


def open_catalog(password):
    return RestCatalog(
        "crossdock",
        uri=os.environ["CROSSDOCK_HTTP_URL"] + "/iceberg",
        auth={"type": "basic", "basic": {"username": "reader", "password": password}},
    )


def assert_raises(expected_type, action):
    try:
        action()
    except expected_type:
        return
    raise AssertionError(f"expected {expected_type.__name__}")


def format_value(value):
    if isinstance(value, datetime.datetime):
        return value.strftime("%Y-%m-%d %H:%M:%S")
    if isinstance(value, list):
        return "{" + ",".join(map(format_value, value)) + "}"
    return "null" if value is None else str(value)


assert_raises(UnauthorizedError, lambda: open_catalog("wrong"))
catalog = open_catalog("reader password")
assert ("lake",) in catalog.list_namespaces()
assert catalog.list_namespaces("lake") == []
assert {("lake", name) for name in sys.argv[1:]} <= set(catalog.list_tables("lake"))
assert catalog.table_exists("lake.restricted") and not catalog.table_exists("lake.plain_view")
assert_raises(NoSuchNamespaceError, lambda: catalog.list_tables("missing"))
assert_raises(NoSuchTableError, lambda: catalog.load_table("lake.missing"))
assert_raises(ForbiddenError, lambda: catalog.load_table("lake.restricted"))
assert_raises(ForbiddenError, lambda: catalog.drop_table(("lake", sys.argv[1])))

for name in sys.argv[1:]:
    for row in catalog.load_table(("lake", name)).scan().to_arrow().to_pylist():
        print(name, *map(format_value, row.values()), sep="|")
