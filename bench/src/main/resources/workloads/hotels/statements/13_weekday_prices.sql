SELECT h.stars, avg(price) FILTER (WHERE extract(isodow FROM night) < 5) AS weekday_price, avg(price) FILTER (WHERE extract(isodow FROM night) IN (5, 6)) AS weekend_price,
  sum(price * greatest(h.room_count - free_rooms, 0)) AS occupied_value
FROM room_rates JOIN hotels h USING (hotel_id) GROUP BY 1 ORDER BY 1;
