SELECT substring(rider_email FROM position('@' IN rider_email) + 1) AS email_domain, count(*) AS trip_count, count(DISTINCT promotion_code),
       sum(fare)
FROM trips WHERE promotion_code IS NOT NULL AND trip_date >= DATE '2024-06-01' GROUP BY 1 ORDER BY trip_count DESC, 1 LIMIT 30;
