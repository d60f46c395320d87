"""Exercises an asyncpg pool against the cluster of the PG* variables."""
import asyncio
import io

import asyncpg


async def check_pool() -> None:
    async with asyncpg.create_pool() as pool:
        assert await pool.fetchval('SELECT 1') == 1
        assert await pool.fetchval('SELECT $1::text[]', ['a', None]) == ['a', None]
        await pool.execute('CREATE TABLE asyncpg_rows (id bigint NOT NULL, tags text[])')
        insert = 'INSERT INTO asyncpg_rows VALUES ($1, $2)'
        await pool.executemany(insert, [(1, ['a', 'b']), (2, []), (3, None)])
        try:
            await pool.executemany(insert, [(4, []), (None, [])])
            raise AssertionError('expected a NOT NULL violation')
        except asyncpg.NotNullViolationError:
            pass
        rows = await pool.fetch('SELECT * FROM asyncpg_rows WHERE id <> $1 ORDER BY id', 2)
        assert [tuple(row) for row in rows] == [(1, ['a', 'b']), (3, None)], rows
        async with pool.acquire() as connection, connection.transaction(), connection.transaction():
            assert [row['id'] async for row in connection.cursor('SELECT id FROM asyncpg_rows ORDER BY id')] == [1, 2, 3]
            await connection.execute('CREATE TABLE asyncpg_queue AS SELECT id FROM asyncpg_rows')
            cursor = await connection.cursor('SELECT id FROM asyncpg_queue')
            await connection.execute('DELETE FROM asyncpg_queue')
            assert len(await cursor.fetch(10)) == 3
        output = io.BytesIO()
        await pool.copy_from_query('SELECT id FROM asyncpg_rows WHERE id = $1', 2, output=output)
        assert output.getvalue() == b'2\n'


asyncio.run(check_pool())
