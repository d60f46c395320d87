SELECT date_trunc('week', request_time)::DATE AS week_start, count(DISTINCT rider_email), count(DISTINCT license_number)
FROM trips GROUP BY 1 ORDER BY 1;
