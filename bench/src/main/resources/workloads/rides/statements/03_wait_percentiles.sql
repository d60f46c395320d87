SELECT extract(hour FROM request_time)::INTEGER AS request_hour, percentile_cont(0.5) WITHIN GROUP (ORDER BY wait_seconds),
       percentile_cont(0.95) WITHIN GROUP (ORDER BY wait_seconds)
FROM trips GROUP BY 1 ORDER BY 1;
