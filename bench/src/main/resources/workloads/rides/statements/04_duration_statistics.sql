SELECT vehicle_model, corr(distance_km, duration_seconds), stddev_samp(distance_km), var_pop(wait_seconds::DOUBLE PRECISION)
FROM trips JOIN drivers USING (license_number) GROUP BY 1 ORDER BY 1;
