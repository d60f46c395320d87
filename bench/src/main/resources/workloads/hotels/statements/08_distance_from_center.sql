SELECT CAST(floor(12742 * asin(sqrt(power(sin(radians(h.latitude - c.latitude) / 2), 2)
  + cos(radians(h.latitude)) * cos(radians(c.latitude)) * power(sin(radians(h.longitude - c.longitude) / 2), 2)))) AS INTEGER) AS kilometers, count(*), avg(b.total)
FROM bookings b JOIN hotels h USING (hotel_id) JOIN cities c USING (city_id) GROUP BY 1 ORDER BY 1;
