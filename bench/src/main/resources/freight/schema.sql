CREATE TABLE shipment_events (event_id BIGINT, shipment_id BIGINT, event_time TIMESTAMP, event_type VARCHAR, hub_id INTEGER, route_id INTEGER, carrier_id INTEGER, customer_id INTEGER, weight_kg DECIMAL(9,2), charge DECIMAL(12,2), delay_seconds INTEGER, temperature_c DOUBLE PRECISION, tracking_code VARCHAR, note VARCHAR)
    WITH (partitioning = 'day(event_time)', sorted_by = 'event_time');
CREATE TABLE route_plans (shipment_id BIGINT, route_id INTEGER, service_level VARCHAR, promised_time TIMESTAMP, quoted_charge DECIMAL(12,2), consignee VARCHAR);
CREATE TABLE routes (route_id INTEGER, origin_hub_id INTEGER, destination_hub_id INTEGER, transport_mode VARCHAR, distance_km INTEGER, planned_minutes INTEGER);
CREATE TABLE hubs (hub_id INTEGER, name VARCHAR, region VARCHAR, country VARCHAR);
CREATE TABLE carriers (carrier_id INTEGER, name VARCHAR, country VARCHAR);
CREATE TABLE customers (customer_id INTEGER, name VARCHAR, segment VARCHAR, country VARCHAR);
