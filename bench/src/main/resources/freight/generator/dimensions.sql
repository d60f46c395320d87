-- DuckDB macros and the dimension tables.
CREATE MACRO draw_zipf_key(k, salt, n) AS ((draw_rank(k, salt, n) - 1) * ${key_stride} % n + 1)::INTEGER;
CREATE MACRO convert_milliseconds(ms) AS TIMESTAMP '${first_day}' + to_milliseconds(ms::BIGINT);

CREATE TABLE hubs AS
SELECT i::INTEGER AS hub_id, printf('Hub %04d', i) AS name,
       ${regions}[1 + draw_integer(i, 1, ${region_count})] AS region, draw_element(i, 2, ${countries}) AS country
FROM range(1, ${hub_count} + 1) t(i);

CREATE TABLE carriers AS
SELECT i::INTEGER AS carrier_id, printf('Carrier %03d', i) AS name, draw_element(i, 3, ${countries}) AS country
FROM range(1, ${carrier_count} + 1) t(i);

CREATE TABLE customers AS
SELECT i::INTEGER AS customer_id, printf('Customer %07d', i) AS name,
       draw_element(i, 4, ${segments}) AS segment, draw_element(i, 5, ${countries}) AS country
FROM range(1, ${customer_count} + 1) t(i);

CREATE TABLE routes AS
SELECT i::INTEGER AS route_id,
       draw_zipf_key(i, 6, ${hub_count}) AS origin_hub_id, draw_zipf_key(i, 7, ${hub_count}) AS destination_hub_id,
       draw_element(i, 8, ${transport_modes}) AS transport_mode,
       (20 + draw_integer(i, 9, 2980))::INTEGER AS distance_km,
       (240 + distance_km + draw_integer(i, 10, 900))::INTEGER AS planned_minutes
FROM range(1, ${route_count} + 1) t(i);

CREATE MACRO generate_shipments(first_id, end_id, id_step) AS TABLE
SELECT s.*, origin_hub_id, destination_hub_id, planned_minutes,
       planned_minutes::BIGINT * 60 * (700 + draw_integer(state, 11, 450) + carrier_id % 20 * 10) AS transit_ms,
       draw_zipf_key(state, 12, ${customer_count}) AS customer_id,
       5 + 2 * draw_integer(state, 13, 4) AS event_count,
       19 + draw_rank(state, 14, 200000) AS weight_hundredths,
       100 + weight_hundredths * distance_km // 20000 AS event_cents
FROM (SELECT i AS shipment_id, state,
             (i - 1) // ${shipments_per_day} * ${day_ms} - ${lead_ms}
                 + (i - 1) % ${shipments_per_day} * ${day_ms} // ${shipments_per_day} AS start_ms,
             draw_zipf_key(state, 16, ${route_count}) AS route_id,
             draw_zipf_key(state, 17, ${carrier_count}) AS carrier_id
      FROM (SELECT i, hash_key(i, 15) AS state FROM range(first_id, end_id, id_step) t(i))) s
JOIN routes USING (route_id);
