SELECT service_level, count(*), count(*) FILTER (WHERE previous_zone = pickup_zone), avg(extract(epoch FROM request_time - previous_time))
FROM (SELECT service_level, pickup_zone, request_time, lag(dropoff_zone) OVER w AS previous_zone, lag(request_time) OVER w AS previous_time
      FROM trips WINDOW w AS (PARTITION BY license_number ORDER BY request_time, trip_code)) t
GROUP BY 1 ORDER BY 1;
