SELECT b.channel, count(*), avg(b.total / (b.check_out - b.check_in) - r.price) AS mean_difference
FROM bookings b JOIN room_rates r ON r.hotel_id = b.hotel_id AND r.night = b.check_in GROUP BY 1 ORDER BY 1;
