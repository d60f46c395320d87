-- Streaming views over the events that EventProducer writes.
-- The client substitutes ${bootstrap_servers} and ${topic}. Timestamps have no zone and are UTC.

CREATE SOURCE shipment_stream (
    event_id BIGINT,
    shipment_id BIGINT,
    event_time TIMESTAMP(3),
    event_type VARCHAR,
    hub_id INTEGER,
    route_id INTEGER,
    carrier_id INTEGER,
    customer_id INTEGER,
    weight_kg DECIMAL(10, 2),
    charge DECIMAL(12, 2),
    delay_seconds INTEGER,
    temperature_c DOUBLE,
    tracking_code VARCHAR,
    note VARCHAR,
    WATERMARK FOR event_time AS event_time - INTERVAL '5' SECOND
) WITH (
    connector = 'kafka',
    bootstrap_servers = '${bootstrap_servers}',
    topic = '${topic}',
    format = 'json'
);

-- Small state: at most 12,000 groups per window.
CREATE MATERIALIZED VIEW hub_activity AS
SELECT window_start, window_end, hub_id, event_type,
       count(*) AS event_count,
       sum(weight_kg) AS total_weight_kg,
       sum(charge) AS total_charge,
       max(event_time) AS last_event_time
FROM TABLE(TUMBLE(TABLE shipment_stream, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, hub_id, event_type;

-- HOP takes the slide (10 s) and then the size (60 s): each event belongs to 6 windows of at most 100,000 groups.
CREATE MATERIALIZED VIEW route_delays AS
SELECT window_start, window_end, route_id,
       count(*) AS event_count,
       avg(CAST(delay_seconds AS DOUBLE)) AS average_delay_seconds,
       max(delay_seconds) AS max_delay_seconds
FROM TABLE(HOP(TABLE shipment_stream, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '60' SECOND))
GROUP BY window_start, window_end, route_id;

-- Large state: up to 1,000,000 groups per window.
CREATE MATERIALIZED VIEW customer_spend AS
SELECT window_start, window_end, customer_id,
       count(*) AS event_count,
       sum(charge) AS total_charge,
       max(event_time) AS last_event_time
FROM TABLE(TUMBLE(TABLE shipment_stream, DESCRIPTOR(event_time), INTERVAL '10' MINUTE))
GROUP BY window_start, window_end, customer_id;
