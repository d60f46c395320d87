"""Functions that the scripts about erasure share."""
import contextlib
import gzip
import io
from pathlib import Path

import fastavro
import psycopg
import pyarrow.parquet

SMALL_CLUSTER = ("--masters", "1", "--workers", "1", "--worker-memory", "512MB", "--master-memory", "512MB")
EMAIL = "zoe.Kq7@ex.com"
# No statement text contains EMAIL, so the documented literals of the query history cannot match.
CREATE_ORDERS = ("CREATE TABLE orders AS SELECT id, CASE id WHEN 42 THEN 'zoe.' || 'Kq7@ex.com' ELSE 'c' || id END AS email,"
                 " id % 100 AS quantity FROM generate_series(1, 99) id")


def execute_all(connection: psycopg.Connection, *statements: str) -> None:
    for statement in statements:
        connection.execute(statement)


def try_execute(connection: psycopg.Connection, statement: str) -> str | None:
    """Returns the SQLSTATE, or None after a success."""
    try:
        connection.execute(statement)
        return None
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate


def decode_file(content: bytes) -> bytes:
    """Returns the content, followed by its decoded values if it is a Parquet, Avro or gzip file."""
    with contextlib.suppress(Exception):
        if content.startswith(b"PAR1"):
            return content + repr(pyarrow.parquet.read_table(io.BytesIO(content)).to_pydict()).encode()
        if content.startswith(b"Obj\x01"):
            return content + repr(list(fastavro.reader(io.BytesIO(content)))).encode()
        if content.startswith(b"\x1f\x8b"):
            return gzip.decompress(content)
    return content


def find_files(directory: Path, value: str = EMAIL) -> list[str]:
    """Returns the relative paths of the files below `directory` that contain `value`. Skips the brokers' logs."""
    paths: list[str] = []
    for parent, _, names in directory.walk():
        for path in (parent / name for name in names):
            relative_path = str(path.relative_to(directory))
            with contextlib.suppress(FileNotFoundError):
                if "broker" not in relative_path and value.encode() in decode_file(path.read_bytes()):
                    paths.append(relative_path)
    return sorted(paths)
