#!/usr/bin/env bash
# Writes version-VERSION.tar.gz, a cluster directory that StoredFormatTest opens.
# Usage: create-table-archive.sh VERSION LAUNCHER BASE_PORT, where LAUNCHER is bin/crossdock in a checkout of commit 39e6f95 (version 2),
# 20858241 (3) or 75268793 (5). It requires confluent-kafka and psycopg for python3, and that no test uses the ports from BASE_PORT.
set -euo pipefail
version=$1
launcher=$2
base_port=$3
archive=$(cd "$(dirname "$0")" && pwd)/version-$version.tar.gz
directory=/tmp/crossdock-format-$version

# Sends the events $1 to $2, which are those of StoredFormatTest.formatEvent, and waits until the running outputs have
# committed $3 records.
send_events() {
  "$launcher" sql --format csv -c "
    SELECT json_build_object('ts', TIMESTAMP '2026-03-15 10:00' + i * INTERVAL '1 second', 'hub_id', i % 7, 'code', 'c' || i % 50,
      'weight', i % 11 + 0.5, 'charge', i % 13 + 0.25, 'rate', 1 + i % 3 * 0.1) FROM generate_series($1, $2) t(i) ORDER BY i" |
    sed -E '1d; s/^"|"\r?$//g; s/""/"/g' | "$launcher" cluster send-events scans --directory $directory
  wait_until "SELECT bool_and(total = $3) FROM (SELECT sum(committed_offset) AS total FROM system.source_offsets
    JOIN system.streams ON name = view_name WHERE state = 'running' GROUP BY view_name) t"
}

wait_until() {
  until [[ $("$launcher" sql --format csv -c "$1" | tail -1) == t* ]]; do sleep 1; done
}

count_plans() {
  find $directory/blobs -path '*_plans*' -type f | wc -l
}

list_worker_pids() {
  "$launcher" cluster status --directory $directory --json |
    python3 -c 'import json, sys; print(*(node["pid"] for node in json.load(sys.stdin) if node["role"] == "worker"))'
}

"$launcher" cluster start --directory $directory --base-port "$base_port" --masters 1 --workers 2 --worker-cores 2 \
  --worker-memory 768MB --brokers 1
eval "$("$launcher" cluster env --directory $directory)"
echo 'not json' | "$launcher" cluster send-events scans --directory $directory
python3 "$(dirname "$0")/disable_retention.py" "$KAFKA_BOOTSTRAP_SERVERS" scans
"$launcher" sql -c 'CREATE TABLE exported AS SELECT i AS id FROM generate_series(1, 5) t(i)'
mkdir $directory/external
find $directory/blobs -name '*.parquet' -exec cp {} $directory/external \;
"$launcher" sql <<SQL
CREATE SCHEMA mart;
CREATE TABLE hubs AS SELECT i AS hub_id, 'region ' || i % 2 AS region FROM generate_series(0, 6) t(i);
CREATE TABLE typed (id BIGINT NOT NULL, ts TIMESTAMP, tz TIMESTAMPTZ, amount NUMERIC(12, 2), ratio NUMERIC, code CHAR(4),
  note VARCHAR(10), document JSONB, key UUID, tags TEXT[], duration INTERVAL) WITH (partitioning = 'day(ts)', sorted_by = 'ts');
INSERT INTO typed VALUES
  (1, '2026-03-15 10:00', '2026-03-15 10:00+02', 12.5, 0.125, 'ab', 'x', '{"b":2,"a":1}', md5('1')::uuid, '{a,b}', '1 day'),
  (2, '2026-03-16 10:00', NULL, -3, 1001, 'abcd', NULL, '{"a":1, "b":2}', NULL, NULL, NULL),
  (3, '2026-03-16 11:00', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
DELETE FROM typed WHERE id = 3;
CREATE VIEW mart.even_hubs AS SELECT * FROM hubs WHERE hub_id % 2 = 0;
ALTER TABLE hubs ADD COLUMN capacity INTEGER;
SET TIME ZONE 'Asia/Tokyo';
CREATE VIEW midnight AS SELECT TIMESTAMPTZ '2026-03-15' AS ts;
SET TIME ZONE 'UTC';

CREATE ROLE analysts;
CREATE USER ana PASSWORD 'ana' CONNECTION LIMIT 5;
ALTER ROLE ana SET statement_timeout = '10min';
GRANT analysts TO ana;
GRANT SELECT ON mart.even_hubs TO analysts;
CREATE USER etl PASSWORD 'etl';
CREATE SCHEMA freight AUTHORIZATION etl;
CREATE SECRET broker_password AS 'unused';

CREATE TABLE replaced WITH (snapshot_retention = '36500 days') AS SELECT 1 AS id;
GRANT SELECT ON replaced TO analysts;
INSERT INTO replaced VALUES (2);
CREATE OR REPLACE TABLE replaced AS SELECT i AS id, 'second' AS label FROM generate_series(1, 3) t(i);
INSERT INTO replaced VALUES (4, 'second');
CREATE OR REPLACE TABLE replaced AS SELECT i AS id, true AS is_third FROM generate_series(1, 6) t(i);
DELETE FROM replaced WHERE id = 6;
DROP TABLE exported;
CREATE TABLE adopted (id INTEGER);
CALL system.add_files('adopted', '$directory/external');

CREATE TABLE runs (due TIMESTAMPTZ);
CREATE JOB leap_day SCHEDULE '0 0 29 2 *' TIME ZONE 'Europe/Berlin' AS SELECT count(*) FROM hubs;
CREATE JOB record_run AS INSERT INTO runs VALUES (scheduled_time());
WAIT FOR JOB record_run;
CREATE TABLE divisors AS SELECT 0 AS divisor;
CREATE TABLE quotients (quotient INTEGER);
CREATE JOB backfilled SCHEDULE '0 0 29 2 *' AS
INSERT INTO quotients SELECT 6 / divisor FROM divisors WHERE scheduled_time() < '2026-04-01';
EXECUTE JOB backfilled FOR TIMESTAMP '2026-03-01';
SQL
wait_until "SELECT count(*) = 1 FROM system.job_runs WHERE job_name = 'backfilled' AND state = 'failed'"
"$launcher" sql <<SQL
UPDATE divisors SET divisor = 2;
EXECUTE JOB backfilled FOR TIMESTAMP '2026-03-02';

CREATE SOURCE scans (ts TIMESTAMP, hub_id INTEGER, code TEXT, weight DOUBLE PRECISION, charge NUMERIC(10, 2), rate NUMERIC,
  WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
WITH (connector = 'kafka', bootstrap_servers = '$KAFKA_BOOTSTRAP_SERVERS', topic = 'scans', format = 'json',
  checkpoint_interval = '500 milliseconds');
CREATE SOURCE recent_scans (code TEXT)
WITH (connector = 'kafka', bootstrap_servers = '$KAFKA_BOOTSTRAP_SERVERS', topic = 'scans', startup_mode = 'latest');
CREATE MATERIALIZED VIEW totals AS
SELECT code, count(*) AS scan_count, sum(weight) AS weight, avg(charge) AS charge, sum(rate) AS rate, max(ts) AS latest
FROM scans GROUP BY code;
CREATE MATERIALIZED VIEW tumbling AS
SELECT window_start, region, rate, count(*) AS scan_count, min(code) AS code
FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) JOIN hubs USING (hub_id) GROUP BY window_start, region, rate;
CREATE MATERIALIZED VIEW hopping AS
SELECT window_start, hub_id, count(DISTINCT code) AS code_count, sum(charge) AS charge
FROM TABLE(HOP(TABLE scans, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '10' MINUTE)) GROUP BY window_start, hub_id;
CREATE MATERIALIZED VIEW paused AS SELECT hub_id, count(*) AS scan_count FROM scans GROUP BY hub_id;
CREATE TABLE history (ts TIMESTAMP, code TEXT);
CREATE SINK ingest INTO history AS SELECT ts, code FROM scans;
CREATE TABLE resumed_history (ts TIMESTAMP, code TEXT);
CREATE SINK dropped INTO resumed_history AS SELECT ts, code FROM scans;
GRANT USAGE ON SCHEMA mart TO etl;
GRANT SELECT ON scans, mart.even_hubs TO etl;
SQL
PGUSER=etl PGPASSWORD=etl "$launcher" sql -c "CREATE MATERIALIZED VIEW freight.even_totals AS
  SELECT hub_id, count(*) AS scan_count FROM scans JOIN mart.even_hubs USING (hub_id) GROUP BY hub_id"
if ((version >= 3)); then
  {
    echo 'CREATE TABLE state_views (view_name TEXT, query TEXT);'
    while read -r name query; do
      echo "CREATE MATERIALIZED VIEW $name AS $query; INSERT INTO state_views VALUES ('$name', \$\$$query\$\$);"
    done <"$(dirname "$0")/state-views.txt"
    # The digests take seconds, and follow the exchanges of the join and the aggregation.
    echo "CREATE TABLE parcels WITH (partitioning = 'hub_id') AS
      SELECT i % 1000 AS id, i % 7 AS hub_id FROM generate_series(1, 7000) t(i), generate_series(1, 1000);
      CREATE VIEW staged_query AS SELECT region, bucket, parcel_count, total, deviation, estimate, max(md5(total || ':' || i)) AS digest
      FROM (SELECT region, id % 100 AS bucket, count(*) AS parcel_count, sum(id) AS total, stddev(id / 3::float8) AS deviation,
        approx_count_distinct(id) AS estimate FROM parcels JOIN hubs USING (hub_id) GROUP BY 1, 2) buckets,
        generate_series(1, parcel_count * 2) t(i)
      GROUP BY 1, 2, 3, 4, 5, 6;"
  } | "$launcher" sql
fi
send_events 0 1999 2001
"$launcher" sql <<<'PAUSE JOB paused; DROP SINK dropped;'
"$launcher" cluster stop --directory $directory
"$launcher" cluster start --directory $directory
send_events 1500 3999 4501

# Frozen workers leave runs with stored plans, and a session that waits for one leaves a temporary schema.
"$launcher" sql <<<'CREATE TABLE appended AS SELECT 0 AS id; CREATE TABLE updated AS SELECT i AS id FROM generate_series(1, 3) t(i);
  CREATE TABLE recreated AS SELECT 0 AS id;'
read -ra worker_pids < <(list_worker_pids)
if ((version >= 3)); then
  python3 "$(dirname "$0")/interrupt_staged_run.py" "${worker_pids[@]}"
fi
kill -STOP "${worker_pids[@]}"
initial_plan_count=$(count_plans)
"$launcher" sql <<SQL &
CREATE TEMP TABLE scratch (id INTEGER);
CREATE JOB unfinished_append AS INSERT INTO appended SELECT hub_id FROM hubs;
CREATE JOB unfinished_update AS UPDATE updated SET id = id * 10 WHERE id > 1;
CREATE JOB unfinished_replace AS CREATE OR REPLACE TABLE recreated AS SELECT avg(hub_id) AS mean, stddev(hub_id) AS deviation FROM hubs;
WAIT FOR JOB unfinished_replace;
SQL
until (($(count_plans) >= initial_plan_count + 3)); do sleep 0.1; done
sleep 1
kill -KILL "${worker_pids[@]}"
"$launcher" cluster stop --directory $directory
tar --create --gzip --sparse --file "$archive" --directory $directory --exclude 'nodes/worker-*' \
  cluster.json secrets state nodes blobs external
rm -r $directory
