CREATE CATALOG sink WITH ('type' = 'iceberg', 'catalog-type' = 'hadoop', 'warehouse' = '${warehouse}', 'cache-enabled' = 'false');
CREATE DATABASE sink.results;
CREATE FUNCTION find_side_input AS 'io.crossdock.flink.FlinkRunner$SideInput';

CREATE TABLE backlog (event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND) WITH (
  'connector' = 'kafka',
  'properties.bootstrap.servers' = '${bootstrap_servers}',
  'properties.enable.metrics.push' = 'false',
  'properties.max.poll.records' = '5000',
  'properties.max.partition.fetch.bytes' = '4194304',
  'properties.receive.buffer.bytes' = '-1',
  'scan.startup.mode' = 'earliest-offset',
  'scan.bounded.mode' = 'latest-offset',
  'format' = 'json',
  'json.timestamp-format.standard' = 'ISO-8601');

CREATE TABLE person (person_id BIGINT, full_name STRING, city STRING, `state` STRING) WITH ('topic' = 'person') LIKE backlog;
CREATE TABLE auction (auction_id BIGINT, item_name STRING, seller_id BIGINT, category BIGINT, expires_at TIMESTAMP(3))
WITH ('topic' = 'auction') LIKE backlog;
CREATE TABLE bid (auction_id BIGINT, bidder_id BIGINT, price BIGINT, channel STRING, url STRING, extra STRING)
WITH ('topic' = 'bid') LIKE backlog;

-- The Kafka connector decodes every declared column, so these tables omit those that their queries do not read.
CREATE TABLE narrow_bid (auction_id BIGINT, bidder_id BIGINT, price BIGINT) WITH ('topic' = 'bid') LIKE backlog;
CREATE TABLE extra_bid (extra STRING) LIKE narrow_bid;
CREATE TABLE channel_bid (channel STRING) LIKE narrow_bid;
CREATE TABLE untimed (auction_id BIGINT) WITH (
  'connector' = 'kafka',
  'topic' = 'bid',
  'properties.bootstrap.servers' = '${bootstrap_servers}',
  'properties.enable.metrics.push' = 'false',
  'properties.max.poll.records' = '5000',
  'properties.max.partition.fetch.bytes' = '4194304',
  'properties.receive.buffer.bytes' = '-1',
  'scan.startup.mode' = 'earliest-offset',
  'scan.bounded.mode' = 'latest-offset',
  'format' = 'json',
  'json.timestamp-format.standard' = 'ISO-8601');
CREATE TABLE untimed_bid (price BIGINT) LIKE untimed;
CREATE TABLE url_bid (bidder_id BIGINT, channel STRING, url STRING) LIKE untimed_bid;
CREATE TABLE shipment_stream (event_type STRING, hub_id INT, route_id INT, customer_id INT, weight_kg DECIMAL(10, 2),
  charge DECIMAL(12, 2), delay_seconds INT) WITH ('topic' = 'shipment') LIKE backlog;

-- A time with a watermark has only milliseconds, which would change the comparisons of q4 and q9.
CREATE TABLE exact_bid (bidder_id BIGINT, event_time TIMESTAMP(6)) LIKE untimed_bid;
CREATE TABLE exact_auction (item_name STRING, seller_id BIGINT, category BIGINT, event_time TIMESTAMP(6), expires_at TIMESTAMP(6))
WITH ('topic' = 'auction') LIKE untimed;
