"""Transfers rows by binary COPY and as Parquet, on the cluster of the PG* variables."""
import datetime
import decimal
import tempfile
import uuid

import adbc_driver_postgresql.dbapi
import psycopg
import pyarrow
import pyarrow.parquet

table = pyarrow.table({'id': range(10000), 'note': ['a\t\\N\n', None, '', '\\.'] * 2500, 'weight': [0.1, 1e300] * 5000})
with adbc_driver_postgresql.dbapi.connect('postgresql://') as connection, connection.cursor() as cursor:
    cursor.adbc_ingest('arrow_rows', table)
    connection.commit()
    for limit in (10000, 0):
        cursor.execute(f'SELECT * FROM arrow_rows ORDER BY id LIMIT {limit}')
        assert cursor.fetch_arrow_table().equals(table.slice(0, limit))

TYPES = ['bool', 'int2', 'numeric', 'bytea', 'uuid', 'date', 'timestamptz', 'interval', 'text[]', 'jsonb']
ROW = (True, -2, decimal.Decimal('-1.50'), b'\0\\\xff', uuid.UUID(int=7), datetime.date(1999, 12, 31),
       datetime.datetime.fromisoformat('2026-03-15 01:02:03.000004+02:00'), datetime.timedelta(2, 3), ['a"b', None], {'a': '\n'})
with psycopg.connect(autocommit=True) as connection, connection.cursor() as cursor, tempfile.TemporaryDirectory() as directory:
    cursor.execute(f"CREATE TABLE binary_rows ({', '.join(f'c{index} {name}' for index, name in enumerate(TYPES))})")
    with cursor.copy('COPY binary_rows FROM STDIN (FORMAT binary)') as copy:
        copy.set_types(TYPES)
        copy.write_row(ROW)
    try:
        with cursor.copy('COPY binary_rows FROM STDIN BINARY') as copy:
            copy.write(b'PGCOPY\n\xff\r\n\0' + bytes(9))
        raise AssertionError('expected an error for truncated data')
    except psycopg.errors.BadCopyFileFormat:
        pass
    with cursor.copy('COPY binary_rows TO STDOUT (FORMAT binary)') as copy:
        copy.set_types(TYPES)
        assert list(copy.rows()) == [ROW]

    cursor.execute(f"COPY (TABLE arrow_rows ORDER BY id) TO '{directory}/rows.parquet' (FORMAT parquet)")
    assert pyarrow.parquet.read_table(f'{directory}/rows.parquet').to_pylist() == table.to_pylist()
    cursor.execute(f"COPY (SELECT avg(id) AS mean, ARRAY[1] AS ids, NULL AS nothing FROM arrow_rows) TO '{directory}/mean.parquet' (FORMAT parquet)")
    rows = pyarrow.parquet.read_table(f'{directory}/mean.parquet', columns=['mean', 'ids', 'nothing']).to_pylist()
    assert rows == [{'mean': decimal.Decimal('4999.5'), 'ids': [1], 'nothing': None}], rows
