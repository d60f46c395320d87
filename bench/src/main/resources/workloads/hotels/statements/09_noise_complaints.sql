SELECT h.hotel_name, count(*) AS complaint_count, avg(r.score) FROM reviews r JOIN bookings b USING (booking_code) JOIN hotels h USING (hotel_id)
WHERE r.body ILIKE '%noisy%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;
