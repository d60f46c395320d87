-- Appends the stream's events to a table, exactly once.
CREATE TABLE stream_history (event_id BIGINT, shipment_id BIGINT, event_time TIMESTAMP, event_type VARCHAR, hub_id INTEGER, route_id INTEGER, carrier_id INTEGER, customer_id INTEGER, weight_kg DECIMAL(10,2), charge DECIMAL(12,2), delay_seconds INTEGER, temperature_c DOUBLE PRECISION, tracking_code VARCHAR, note VARCHAR);

CREATE SINK history_sink INTO stream_history AS
SELECT event_id, shipment_id, event_time, event_type, hub_id, route_id, carrier_id, customer_id, weight_kg, charge,
       delay_seconds, temperature_c, tracking_code, note
FROM shipment_stream;
