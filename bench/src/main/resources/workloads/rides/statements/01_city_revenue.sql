SELECT city, service_level, count(*), sum(fare), sum(coalesce(tip, 0)), avg(distance_km)
FROM trips JOIN zones ON zone_code = pickup_zone WHERE outcome = 'completed' GROUP BY 1, 2 ORDER BY 1, 2;
