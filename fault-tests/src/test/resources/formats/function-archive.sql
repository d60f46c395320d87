-- The objects that create_function_archive.py adds to its generated views. Each role's password is its name.
-- As admin
CREATE TABLE samples AS SELECT * FROM all_events;
CREATE TABLE function_views (view_name TEXT, query TEXT, calls TEXT);
CREATE VIEW run_query AS
SELECT hub_id, stddev(i4) AS deviation, sum(amount * rate) AS total, variance(sum(i4)) OVER () AS window_variance,
  stddev(sum(amount)) OVER (ORDER BY hub_id) AS window_deviation, max(jsonb_extract_path_text(document, 'c')) AS code
FROM samples GROUP BY hub_id;

CREATE TABLE hubs (hub_id INTEGER, attributes JSONB, history JSONB[]);
INSERT INTO hubs SELECT i, jsonb_build_object('region', i % 2), ARRAY[to_jsonb(i)] FROM generate_series(0, 3) t(i);
CREATE MATERIALIZED VIEW by_region AS
SELECT attributes ->> 'region' AS region, max(history[1]::text) AS code, count(*) AS event_count FROM events JOIN hubs USING (hub_id) GROUP BY 1;
CREATE MATERIALIZED VIEW deviations AS
SELECT hub_id, stddev(i4) AS deviation, sqrt(sum(amount)) AS root, regr_avgy(f8, i4) AS mean FROM events WHERE hub_id <> 2 GROUP BY 1;
INSERT INTO function_views VALUES ('deviations',
  'SELECT hub_id, stddev(i4), sqrt(sum(amount)), regr_avgy(f8, i4) FROM events WHERE hub_id <> 2 GROUP BY 1', E'stddev\nsqrt\nregr_avgy');
CREATE MATERIALIZED VIEW hopping AS
SELECT window_start, approx_count_distinct(raw) AS c0, max(document) FILTER (WHERE flag) AS c1, regr_syy(f8, i4) AS c2
FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '15' MINUTE)) GROUP BY 1;
INSERT INTO function_views VALUES ('hopping',
$$SELECT window_start, approx_count_distinct(raw) AS c0, max(document) FILTER (WHERE flag) AS c1, regr_syy(f8, i4) AS c2
FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '15' MINUTE)) GROUP BY 1$$,
  E'approx_count_distinct(raw)\nmax\nregr_syy');
CREATE MATERIALIZED VIEW quoted_flags AS
SELECT quote_nullable(CASE WHEN id % 5 > 0 THEN flag END) AS quoted, count(*) AS c0, count(DISTINCT quote_literal(id > 3)) AS c1 FROM events GROUP BY 1;
INSERT INTO function_views VALUES ('quoted_flags',
  'SELECT quote_nullable(CASE WHEN id % 5 > 0 THEN flag END), count(*), count(DISTINCT quote_literal(id > 3)) FROM events GROUP BY 1',
  E'count\ncount(DISTINCT)');
CREATE MATERIALIZED VIEW small_quotients AS SELECT amount / 1000000000000000000 / 3000 AS quotient FROM events WHERE id = 14;

CREATE TABLE parcels AS SELECT md5(i::text)::uuid AS key FROM generate_series(1, 10) t(i);
CREATE TABLE depots AS SELECT 1 AS hub_id FROM generate_series(1, 2);
CREATE VIEW distinct_depots AS SELECT DISTINCT * FROM depots;
CREATE TABLE processed_days (day DATE);
CREATE JOB nightly SCHEDULE '0 0 29 2 *' TIME ZONE 'Asia/Tokyo' AS INSERT INTO processed_days VALUES (scheduled_time()::date);

CREATE SCHEMA mart;
CREATE VIEW mart.even_hubs AS SELECT hub_id FROM hubs WHERE hub_id % 2 = 0;
CREATE VIEW mart.visible_events AS SELECT id, hub_id FROM events JOIN mart.even_hubs USING (hub_id);
CREATE USER etl PASSWORD 'etl';
CREATE SCHEMA freight AUTHORIZATION etl;
GRANT USAGE ON SCHEMA mart TO etl;
GRANT SELECT ON events, mart.visible_events TO etl;
-- As etl
CREATE MATERIALIZED VIEW freight.direct AS SELECT count(*) AS event_count FROM events;
CREATE TABLE freight.history (id INTEGER);
SET search_path = freight, mart;
CREATE SINK indirect INTO history AS SELECT id FROM visible_events;
