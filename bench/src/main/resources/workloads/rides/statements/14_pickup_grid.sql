SELECT floor(pickup_latitude * 100)::INTEGER AS grid_row, floor(pickup_longitude * 100)::INTEGER AS grid_column, count(*) AS trip_count,
       avg(surge_factor)
FROM trips WHERE sqrt(power(pickup_latitude - 49, 2) + power((pickup_longitude - 10) * cos(radians(pickup_latitude)), 2)) < 0.5
GROUP BY 1, 2 ORDER BY trip_count DESC, 1, 2 LIMIT 100;
