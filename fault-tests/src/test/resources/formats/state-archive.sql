-- The objects of create_state_archive.py. KAFKA stands for the options that name the cluster's broker.
CREATE SOURCE orders (id INTEGER, customer_id INTEGER, amount NUMERIC(10, 2), ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
WITH (KAFKA, topic = 'orders', checkpoint_interval = '500 milliseconds');
CREATE SOURCE scans (order_id INTEGER, hub_id INTEGER, ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
WITH (KAFKA, topic = 'scans', checkpoint_interval = '500 milliseconds');
CREATE SOURCE customers (id INTEGER PRIMARY KEY, region TEXT)
WITH (KAFKA, topic = 'customers', envelope = 'upsert', checkpoint_interval = '500 milliseconds');
CREATE TABLE hubs AS SELECT i AS hub_id, 'hub ' || i AS name FROM generate_series(0, 2) t(i);
CREATE FUNCTION add_tax(amount NUMERIC) RETURNS NUMERIC(12, 2) RETURN amount * 1.19;
CREATE VIEW large_orders AS SELECT id, add_tax(amount) AS gross FROM orders WHERE amount > 50;

-- The first view that joins both sources marks the table of one of these sinks as an error table.
CREATE TABLE order_history (id INTEGER, amount NUMERIC(10, 2));
CREATE SINK ingest_orders INTO order_history AS SELECT id, amount FROM orders;
CREATE TABLE scan_history (order_id INTEGER, hub_id INTEGER, ts TIMESTAMP);
CREATE SINK ingest_scans INTO scan_history AS SELECT * FROM scans;
CREATE TABLE scanned_ids (order_id INTEGER);
CREATE SINK deduplicate_scans INTO scanned_ids AS SELECT DISTINCT order_id FROM scans;
CREATE TABLE order_ids (id INTEGER);
CREATE SINK dropped_sink INTO order_ids AS SELECT id FROM orders;
CREATE SINK publish_orders WITH (KAFKA, topic = 'published_orders') AS SELECT id, md5(id::text) || md5(ts::text) AS digest FROM orders;
CREATE SINK publish_totals WITH (KAFKA, topic = 'published_totals', envelope = 'upsert', key = 'hub_id') AS
SELECT hub_id, count(*) AS scan_count FROM scans GROUP BY hub_id;

CREATE TABLE job_steps (name TEXT);
CREATE JOB first_job SCHEDULE '0 2 29 2 *' AS $$ INSERT INTO job_steps VALUES ('a'); INSERT INTO job_steps VALUES ('b' || add_tax(100)) $$;
CREATE JOB second_job AFTER first_job AS INSERT INTO job_steps VALUES ('c');
PAUSE JOB first_job;
CREATE TABLE view_queries (name TEXT, query TEXT);
