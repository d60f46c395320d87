"""Exercises psqlODBC through pyodbc against the cluster of the PG* variables."""
import os

import pyodbc

connection = pyodbc.connect(
    driver='PostgreSQL Unicode',
    server=os.environ['PGHOST'].split(',')[0],
    port=os.environ['PGPORT'].split(',')[0],
    database=os.environ['PGDATABASE'],
    uid=os.environ['PGUSER'],
    pwd=os.environ['PGPASSWORD'],
)
cursor = connection.cursor()
cursor.execute('CREATE TABLE odbc_rows (id integer, name text)')
cursor.executemany('INSERT INTO odbc_rows VALUES (?, ?)', [(1, 'é'), (2, None)])
try:
    cursor.execute('SELECT 1 / (id - 1) FROM odbc_rows')
    raise AssertionError('expected a division by zero')
except pyodbc.DataError:
    pass  # The driver rolls back to its own savepoint, so the transaction continues.
connection.commit()
rows = [tuple(row) for row in cursor.execute('SELECT * FROM odbc_rows WHERE id > ? ORDER BY id', 0)]
assert rows == [(1, 'é'), (2, None)], rows
assert 'odbc_rows' in [row.table_name for row in cursor.tables()]
assert [row.column_name for row in cursor.columns('odbc_rows')] == ['id', 'name']
assert cursor.primaryKeys('odbc_rows').fetchall() == []
