SELECT * FROM trips WHERE service_level IN ('premium', 'van') ORDER BY fare * surge_factor DESC, trip_code LIMIT 200;
