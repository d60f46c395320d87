"""Exercises psycopg 3 against the cluster of the PG* variables. An assertion failure exits with 1."""
import datetime
import decimal
import threading
import uuid

import psycopg

VALUES = [
    True, 7, 70_000, 2**40, 1.5, decimal.Decimal('-12345.67890'), decimal.Decimal('0.00001'), "it's \u00e9\U0001f69a",
    b'\x00\xff', uuid.UUID(int=2**127 + 5), datetime.date(1999, 12, 31), datetime.time(23, 59, 59, 999999),
    datetime.datetime(2026, 3, 15, 1, 2, 3, 456789), datetime.datetime(2026, 3, 15, tzinfo=datetime.timezone.utc),
    datetime.timedelta(days=3, microseconds=5), [1, None, 3], [decimal.Decimal('1.50'), decimal.Decimal('100.25')],
]


def check_round_trips(connection):
    for value in VALUES:
        for placeholder in ('%t', '%b'):
            for is_binary_result in (False, True):
                actual = connection.execute('SELECT ' + placeholder, [value], binary=is_binary_result).fetchone()[0]
                assert actual == value, (value, placeholder, is_binary_result, actual)


def check_prepared_statements(connection):
    # psycopg prepares a query after 5 runs, and deallocates the oldest beyond prepared_max.
    connection.prepared_max = 2
    for offset in range(4):
        for number in range(7):
            assert connection.execute(f'SELECT %s + {offset}', [number]).fetchone() == (number + offset,)
    connection.pgconn.prepare(b'named', b'SELECT 1')
    connection.execute('DEALLOCATE named')
    expect_error(connection, 'DEALLOCATE named', psycopg.errors.InvalidSqlStatementName)


def check_transactions(connection):
    connection.execute('CREATE TABLE psycopg_rows (id INTEGER, name TEXT)')
    with connection.transaction():
        connection.cursor().executemany('INSERT INTO psycopg_rows VALUES (%s, %s)', [(1, 'a'), (2, None)])
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO psycopg_rows VALUES (3, 'c')")
    assert connection.execute('SELECT * FROM psycopg_rows ORDER BY id').fetchall() == [(1, 'a'), (2, None)]


def expect_error(connection, sql, error_class):
    try:
        connection.execute(sql)
    except error_class:
        return
    raise AssertionError(f'{sql} did not raise {error_class}')


def check_cancellation(connection):
    is_finished = threading.Event()

    def cancel_until_finished():
        while not is_finished.wait(0.2):
            connection.cancel()

    thread = threading.Thread(target=cancel_until_finished)
    thread.start()
    try:
        expect_error(connection, 'SELECT sum(x % 7) FROM generate_series(1, 1000000000000) g(x)', psycopg.errors.QueryCanceled)
    finally:
        is_finished.set()
        thread.join()


with psycopg.connect(autocommit=True) as shared_connection:
    check_round_trips(shared_connection)
    check_prepared_statements(shared_connection)
    check_transactions(shared_connection)
    expect_error(shared_connection, 'SELECT * FROM missing_table', psycopg.errors.UndefinedTable)
    check_cancellation(shared_connection)
