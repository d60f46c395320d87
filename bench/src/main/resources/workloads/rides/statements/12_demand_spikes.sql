WITH daily AS (SELECT pickup_zone, trip_date, count(*) AS trip_count FROM trips GROUP BY 1, 2)
SELECT * FROM (
  SELECT *, sum(trip_count) OVER (PARTITION BY pickup_zone ORDER BY trip_date ROWS BETWEEN 7 PRECEDING AND 1 PRECEDING) AS previous_count
  FROM daily) t
WHERE trip_date >= DATE '2024-02-01' AND previous_count > 0 ORDER BY 7 * trip_count - previous_count DESC, 1, 2 LIMIT 100;
