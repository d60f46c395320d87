SELECT service_level, count(*) FROM trips outbound
WHERE trip_date BETWEEN DATE '2024-03-01' AND DATE '2024-04-30' AND EXISTS (
  SELECT 1 FROM trips inbound
  WHERE inbound.rider_email = outbound.rider_email AND inbound.trip_date = outbound.trip_date
    AND inbound.pickup_zone = outbound.dropoff_zone AND inbound.request_time > outbound.request_time)
GROUP BY 1 ORDER BY 1;
