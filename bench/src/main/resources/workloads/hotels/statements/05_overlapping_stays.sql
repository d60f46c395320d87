SELECT a.channel, count(*) FROM bookings a JOIN bookings b ON a.guest_id = b.guest_id AND a.search_id < b.search_id AND a.check_in < b.check_out AND b.check_in < a.check_out
WHERE a.cancelled_at IS NULL AND b.cancelled_at IS NULL GROUP BY 1 ORDER BY 1;
