SELECT upper(pickup_address) AS address, count(*) AS trip_count, min(request_time), max(rider_email)
FROM trips WHERE pickup_address NOT LIKE '%Market%' GROUP BY 1 ORDER BY trip_count DESC, 1 LIMIT 50;
