"""Exercises SQLAlchemy 2 with psycopg 3 and pandas against the cluster of the PG* variables."""
import pandas
import sqlalchemy
from sqlalchemy import text

ROW_COUNT = 2000

engine = sqlalchemy.create_engine('postgresql+psycopg://')
frame = pandas.DataFrame({
    'id': [index * 100 for index in range(ROW_COUNT)],
    'weight': [None if index % 7 == 0 else index / 2 for index in range(ROW_COUNT)],
    'name': [f"it's {index}" for index in range(ROW_COUNT)],
})
for _ in range(2):
    frame.to_sql('batch_rows', engine, index=False, if_exists='replace')
pandas.testing.assert_frame_equal(pandas.read_sql_table('batch_rows', engine).sort_values('id', ignore_index=True), frame)
frame.head(3).to_sql('indexed_rows', engine)
assert list(pandas.read_sql('SELECT index FROM indexed_rows ORDER BY 1', engine)['index']) == [0, 1, 2]

inspector = sqlalchemy.inspect(engine)
assert 'batch_rows' in inspector.get_table_names()
assert inspector.get_pk_constraint('batch_rows')['constrained_columns'] == []
assert inspector.get_unique_constraints('batch_rows') == []
assert inspector.get_indexes('batch_rows') == []
table = sqlalchemy.Table('batch_rows', sqlalchemy.MetaData(), autoload_with=engine)
columns = [(column.name, str(column.type)) for column in table.columns]
assert columns == [('id', 'BIGINT'), ('weight', 'DOUBLE PRECISION'), ('name', 'TEXT')], columns

with engine.begin() as connection:
    assert connection.scalar(text("SELECT count(*) FROM system.jobs WHERE sql LIKE 'INSERT INTO batch_rows%'")) == 2
    query = sqlalchemy.select(table.c.id).where(table.c.id >= 100).order_by(table.c.id)
    assert list(connection.scalars(query.execution_options(stream_results=True))) == list(frame['id'][1:])

    connection.execute(table.insert(), [{'id': -1}, {'id': -2}])
    savepoint = connection.begin_nested()
    connection.execute(table.insert(), [{'id': -3}, {'id': -4}])
    savepoint.rollback()
    connection.execute(table.insert(), [{'id': -5}])
    assert list(connection.scalars(text('SELECT id FROM batch_rows WHERE id < 0 ORDER BY id'))) == [-5, -2, -1]
