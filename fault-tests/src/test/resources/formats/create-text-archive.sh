#!/usr/bin/env bash
# Writes version-3-text.tar.gz, whose views and sinks have the earlier text of CHAR and NUMERIC values, for ReplannedStreamTest.
# Usage: create-text-archive.sh LAUNCHER, where LAUNCHER is bin/crossdock in a checkout of commit 20858241.
set -euo pipefail
launcher=$1
archive=$(cd "$(dirname "$0")" && pwd)/version-3-text.tar.gz
directory=/tmp/crossdock-format-3-text
label="concat(least(short_code::char(4), long_code::char(6)), '.')"

"$launcher" cluster start --directory $directory --base-port 6000 --masters 1 --workers 1 --worker-cores 2 \
  --worker-memory 768MB --brokers 1
trap '"$launcher" cluster stop --directory $directory; rm -r $directory' EXIT
eval "$("$launcher" cluster env --directory $directory)"
echo '{"id": 1, "hub_id": 1, "short_code": "ab", "long_code": "cd"}' | "$launcher" cluster send-events scans --directory $directory
python3 "$(dirname "$0")/disable_retention.py" "$KAFKA_BOOTSTRAP_SERVERS" scans
"$launcher" sql <<SQL
CREATE SCHEMA mart;
CREATE TABLE hubs AS SELECT 1 AS hub_id, 'public' AS region;
CREATE TABLE mart.hubs AS SELECT 1 AS hub_id, 'mart' AS region;
CREATE SOURCE scans (id INTEGER, hub_id INTEGER, short_code TEXT, long_code TEXT, amount NUMERIC(10, 2))
WITH (connector = 'kafka', bootstrap_servers = '$KAFKA_BOOTSTRAP_SERVERS', topic = 'scans', format = 'json');
CREATE MATERIALIZED VIEW labels AS SELECT id, $label AS label, coalesce(amount, 0) AS amount FROM scans;
CREATE MATERIALIZED VIEW extremes AS
SELECT hub_id, count(*) AS scan_count, concat(greatest(max(short_code::char(4)), max(long_code::char(6))), '.') AS label FROM scans GROUP BY 1;
CREATE MATERIALIZED VIEW by_label AS SELECT $label AS label, count(*) AS scan_count FROM scans GROUP BY 1;
CREATE MATERIALIZED VIEW codes AS SELECT coalesce(short_code::char(4), 'x') AS code FROM scans;
CREATE MATERIALIZED VIEW rounded AS SELECT short_code::char(4) AS code, round(sum(coalesce(amount, 0)), 1) AS total,
to_char(sum(coalesce(amount, 0)), 'FM990D0') AS total_text, sum(coalesce(amount, 0.00)) AS exact_total, max(long_code::char(4)) AS last_code FROM scans GROUP BY 1;
CREATE TABLE history (id INTEGER, label TEXT, amount NUMERIC, amount_text TEXT);
CREATE SINK ingest INTO history AS SELECT id, $label, coalesce(amount, 0), coalesce(amount, 0) FROM scans;
ALTER TABLE history ADD COLUMN note TEXT;
SET search_path = mart, public;
CREATE MATERIALIZED VIEW public.regions AS SELECT id, $label AS label, region FROM scans JOIN hubs USING (hub_id);
CREATE MATERIALIZED VIEW public.settings AS SELECT id, $label AS label, current_setting('search_path') AS path FROM scans;
SQL
sleep 8
for name in labels extremes by_label codes rounded history regions settings; do "$launcher" sql --format csv -c "SELECT * FROM $name"; done
"$launcher" cluster stop --directory $directory
tar --create --gzip --sparse --file "$archive" --directory $directory --exclude 'nodes/worker-*' cluster.json secrets state nodes blobs
