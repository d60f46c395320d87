#!/usr/bin/env bash
# Writes version-1.tar.gz, the cluster directory that StoredFormatTest opens.
# Usage: create-version-1.sh LAUNCHER, where LAUNCHER is bin/crossdock in a checkout of commit 6420d16.
set -euo pipefail
launcher=$1
archive=$(cd "$(dirname "$0")" && pwd)/version-1.tar.gz
directory=/tmp/crossdock-format-1

# Sends the events $1 to $2. Event i has the time 10:00 + i seconds, so the first windows become cold.
send_events() {
  for ((i = $1; i <= $2; i++)); do
    printf '{"ts": "2026-03-15 %02d:%02d:%02d", "hub_id": %d, "code": "c%d", "weight": %d.5, "charge": %d.25, "rate": 1.%d}\n' \
      $((10 + i / 3600)) $((i / 60 % 60)) $((i % 60)) $((i % 7)) $((i % 50)) $((i % 11)) $((i % 13)) $((i % 3))
  done | "$launcher" cluster send-events scans --directory $directory
}

"$launcher" cluster start --directory $directory --base-port 6000 --masters 3 --workers 2 --worker-cores 2 \
  --worker-memory 768MB --brokers 1
eval "$("$launcher" cluster env --directory $directory)"
send_events 0 1999
echo 'not json' | "$launcher" cluster send-events scans --directory $directory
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
CREATE ROLE analysts;
CREATE USER ana PASSWORD 'ana';
GRANT analysts TO ana;
GRANT SELECT ON mart.even_hubs TO analysts;
CREATE SECRET broker_password AS 'unused';
CREATE TABLE runs (due TIMESTAMPTZ);
CREATE JOB leap_day SCHEDULE '0 0 29 2 *' AS SELECT count(*) FROM hubs;
CREATE JOB record_run AS INSERT INTO runs VALUES (scheduled_time());
WAIT FOR JOB record_run;
CREATE SOURCE scans (ts TIMESTAMP, hub_id INTEGER, code TEXT, weight DOUBLE PRECISION, charge NUMERIC(10, 2), rate NUMERIC,
  WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
WITH (connector = 'kafka', bootstrap_servers = '$KAFKA_BOOTSTRAP_SERVERS', topic = 'scans', format = 'json',
  checkpoint_interval = '500 milliseconds');
CREATE MATERIALIZED VIEW totals AS
SELECT code, count(*) AS scan_count, sum(weight) AS weight, avg(charge) AS charge, sum(rate) AS rate, max(ts) AS latest
FROM scans GROUP BY code;
CREATE MATERIALIZED VIEW tumbling AS
SELECT window_start, region, rate, count(*) AS scan_count, min(code) AS code
FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) JOIN hubs USING (hub_id) GROUP BY window_start, region, rate;
CREATE MATERIALIZED VIEW hopping AS
SELECT window_start, hub_id, count(DISTINCT code) AS code_count, sum(charge) AS charge
FROM TABLE(HOP(TABLE scans, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '10' MINUTE)) GROUP BY window_start, hub_id;
CREATE TABLE history (ts TIMESTAMP, code TEXT);
CREATE SINK ingest INTO history AS SELECT ts, code FROM scans;
SQL
sleep 15
"$launcher" cluster stop --directory $directory
"$launcher" cluster start --directory $directory
send_events 1500 3999
sleep 15
"$launcher" sql -c 'SELECT view_name, sum(committed_offset) FROM system.source_offsets GROUP BY 1'
"$launcher" cluster stop --directory $directory
tar --create --gzip --sparse --file "$archive" --directory $directory --exclude 'nodes/worker-*' cluster.json secrets state nodes blobs
rm -r $directory
