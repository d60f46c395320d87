-- A ride-hailing service. Keys are text, trips have 22 columns, and the zone and rider frequencies are skewed.
CREATE TABLE zones (zone_code VARCHAR, city VARCHAR, zone_kind VARCHAR);
CREATE TABLE drivers (license_number VARCHAR, vehicle_model VARCHAR, fleet_name VARCHAR, hire_date DATE);
CREATE TABLE riders (rider_email VARCHAR, signup_date DATE, loyalty_tier VARCHAR);
CREATE TABLE trips (trip_code VARCHAR, rider_email VARCHAR, license_number VARCHAR, pickup_zone VARCHAR, dropoff_zone VARCHAR,
  request_time TIMESTAMP, trip_date DATE, wait_seconds INTEGER, duration_seconds INTEGER, distance_km DOUBLE PRECISION,
  pickup_latitude DOUBLE PRECISION, pickup_longitude DOUBLE PRECISION, service_level VARCHAR, outcome VARCHAR, passenger_count INTEGER,
  surge_factor NUMERIC(4, 2), fare NUMERIC(10, 2), tip NUMERIC(10, 2), promotion_code VARCHAR, app_version VARCHAR, is_shared BOOLEAN,
  pickup_address VARCHAR);
CREATE TABLE charges (charge_id BIGINT, trip_code VARCHAR, card_token VARCHAR, processor VARCHAR, charge_time TIMESTAMP,
  amount NUMERIC(10, 2), decline_reason VARCHAR);
CREATE TABLE reviews (trip_code VARCHAR, stars INTEGER, review_text VARCHAR);
