SELECT pickup_zone, dropoff_zone, count(*) AS trip_count, avg(duration_seconds), max(fare)
FROM trips GROUP BY 1, 2 ORDER BY trip_count DESC, 1, 2 LIMIT 100;
