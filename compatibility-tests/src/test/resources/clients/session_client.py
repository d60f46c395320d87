"""Lists, cancels and terminates sessions, as BI tools do, on the cluster of the PG* variables."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

ENDLESS_QUERY = 'SELECT sum(x % 7) FROM generate_series(1, 1000000000000) g(x)'


def connect_to_master(index: int, **options: str) -> psycopg.Connection:
    host, port = (os.environ[name].split(',')[index] for name in ('PGHOST', 'PGPORT'))
    return psycopg.connect(host=host, port=port, autocommit=True, **options)


def get_sql_state(connection: psycopg.Connection, sql: str) -> str | None:
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def wait_for_activity(connection: psycopg.Connection, pid: int, expected_rows: list[tuple[str, str]]) -> None:
    deadline = time.monotonic() + 60
    while (rows := connection.execute('SELECT state, query FROM pg_stat_activity WHERE pid = %s', [pid]).fetchall()) != expected_rows:
        assert time.monotonic() < deadline, rows
        time.sleep(0.05)


admin = connect_to_master(0)
admin.execute("CREATE USER session_owner PASSWORD 'first'")
user = connect_to_master(-1, user='session_owner', password='first')
(pid,) = user.execute('SELECT pg_backend_pid()').fetchone()
assert pid == user.info.backend_pid
assert admin.execute('SELECT pg_backend_pid()').fetchone() == (admin.info.backend_pid,)
user.execute("ALTER USER session_owner PASSWORD 'second'")
wait_for_activity(admin, pid, [('idle', 'ALTER')])
assert user.execute('SELECT query FROM pg_stat_activity WHERE pid = %s', [admin.info.backend_pid]).fetchall() == [
    ('<insufficient privilege>',)]
assert get_sql_state(user, f'SELECT pg_terminate_backend({admin.info.backend_pid})') == '42501'
assert get_sql_state(admin, 'SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity') == '0A000'

with ThreadPoolExecutor() as executor:
    outcome = executor.submit(get_sql_state, user, ENDLESS_QUERY)
    wait_for_activity(admin, pid, [('active', ENDLESS_QUERY)])
    while not admin.execute("SELECT 1 FROM system.jobs WHERE user_name = 'session_owner' AND sql = %s", [ENDLESS_QUERY]).fetchall():
        time.sleep(0.05)
    assert admin.execute('SELECT pg_cancel_backend(%s), pg_cancel_backend(0)', [pid]).fetchall() == [(True, False)]
    assert outcome.result() == '57014'

user.execute('BEGIN')
wait_for_activity(admin, pid, [('idle in transaction', 'BEGIN')])
assert admin.execute(f"SELECT usename, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = '{pid}'").fetchall() == [
    ('session_owner', True)]
wait_for_activity(admin, pid, [])

admin.execute('CREATE TABLE sized_rows AS SELECT x FROM generate_series(1, 10) g(x)')
admin.execute('UPDATE crossdock.public.sized_rows SET x = 0 WHERE crossdock.public.sized_rows.x = 1')
assert admin.execute("SELECT n_live_tup, pg_total_relation_size(relid) > 0 FROM pg_stat_user_tables WHERE relname = 'sized_rows'"
                     ).fetchall() == [(10, True)]
