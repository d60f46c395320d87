-- One column per type and variant: _null has 30% NULLs, _ru is Cyrillic, _few has 200 distinct values, and kN has N groups.
CREATE TABLE samples (id BIGINT, i16 SMALLINT, i16_null SMALLINT, i32 INTEGER, i32_null INTEGER, i64 BIGINT, i64_null BIGINT,
  f32 REAL, f64 DOUBLE PRECISION, f64_null DOUBLE PRECISION, n12 NUMERIC(12, 2), n12_null NUMERIC(12, 2), n30 NUMERIC(30, 4),
  flag BOOLEAN, day_value DATE, ts TIMESTAMP, ts_null TIMESTAMP, txt VARCHAR, txt_null VARCHAR, txt_ru VARCHAR, txt_few VARCHAR,
  number_text VARCHAR, date_text VARCHAR, k10 INTEGER, k10000 INTEGER, k1000000 BIGINT);
CREATE TABLE labels (label_id INTEGER, label VARCHAR, description VARCHAR, category VARCHAR);
