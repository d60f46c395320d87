SELECT channel, count(*), max(total) FROM bookings b WHERE total > 4 * (SELECT avg(total) FROM bookings o WHERE o.hotel_id = b.hotel_id) + 0.0001 GROUP BY 1 ORDER BY 1;
