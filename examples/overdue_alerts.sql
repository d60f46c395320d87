-- Publishes an alert for each undelivered shipment that has had no scan for 2 hours. A later scan
-- withdraws the alert with a tombstone. The topics orders, scans and overdue_alerts must exist.
--
--   psql -v bootstrap_servers="$KAFKA_BOOTSTRAP_SERVERS" -f examples/overdue_alerts.sql

-- Debezium's changes of the order table. A cancelled order is deleted.
CREATE SOURCE orders (shipment_id BIGINT PRIMARY KEY, customer_id BIGINT, order_time TIMESTAMPTZ)
WITH (connector = 'kafka', bootstrap_servers = :'bootstrap_servers', topic = 'orders', envelope = 'debezium');

-- A scanner can send an event twice, late, or before the order arrives.
CREATE SOURCE scans (event_id BIGINT, shipment_id BIGINT, status TEXT, scan_time TIMESTAMPTZ)
WITH (connector = 'kafka', bootstrap_servers = :'bootstrap_servers', topic = 'scans');

CREATE TABLE customers (customer_id BIGINT, email TEXT);

CREATE MATERIALIZED VIEW unique_scans AS SELECT DISTINCT * FROM scans;

CREATE MATERIALIZED VIEW shipments AS
SELECT shipment_id, customer_id, coalesce(scan_count, 0) AS scan_count,
  coalesce(last_scan_time, order_time) AS last_activity, coalesce(is_delivered, false) AS is_delivered
FROM orders LEFT JOIN (
  SELECT shipment_id, count(*) AS scan_count, max(scan_time) AS last_scan_time, bool_or(status = 'delivered') AS is_delivered
  FROM unique_scans GROUP BY shipment_id) AS activity USING (shipment_id);

CREATE SINK overdue_alerts
WITH (connector = 'kafka', bootstrap_servers = :'bootstrap_servers', topic = 'overdue_alerts', envelope = 'upsert', key = 'shipment_id') AS
SELECT shipment_id, email, scan_count
FROM shipments LEFT JOIN customers USING (customer_id)
WHERE NOT is_delivered AND last_activity < now() - INTERVAL '2' HOUR;
