"""Exercises SQLAlchemy reflection and pandas against the cluster of the PG* variables."""
import datetime
import decimal

import pandas
import sqlalchemy

engine = sqlalchemy.create_engine('postgresql+psycopg2://')
frame = pandas.DataFrame({
    'id': [1, 2],
    'weight': [1.5, None],
    'name': ["it's", None],
    'is_late': [True, False],
    'seen_at': [datetime.datetime(2026, 3, 15, 1, 2, 3), datetime.datetime(2026, 3, 16)],
})
for _ in range(2):
    frame.to_sql('pandas_rows', engine, index=False, if_exists='replace')
pandas.testing.assert_frame_equal(pandas.read_sql_table('pandas_rows', engine).sort_values('id', ignore_index=True), frame)

with engine.begin() as connection:
    connection.execute(sqlalchemy.text('CREATE TABLE reflected (id INTEGER NOT NULL, charge NUMERIC(12, 2), day DATE)'))
    connection.execute(sqlalchemy.text('CREATE VIEW reflected_view AS SELECT id FROM reflected'))
inspector = sqlalchemy.inspect(engine)
assert 'reflected' in inspector.get_table_names()
assert 'reflected_view' in inspector.get_view_names()
assert 'public' in inspector.get_schema_names()

table = sqlalchemy.Table('reflected', sqlalchemy.MetaData(), autoload_with=engine)
columns = [(column.name, str(column.type), column.nullable) for column in table.columns]
assert columns == [('id', 'INTEGER', False), ('charge', 'NUMERIC(12, 2)', True), ('day', 'DATE', True)], columns
row = {'id': 1, 'charge': decimal.Decimal('2.50'), 'day': datetime.date(2026, 3, 15)}
with engine.begin() as connection:
    connection.execute(table.insert(), [row])
    assert connection.execute(table.select().where(table.c.charge > 2)).one() == tuple(row.values())
