SELECT channel, count(*), sum(total) FROM (SELECT DISTINCT ON (guest_id) channel, total FROM bookings ORDER BY guest_id, booked_at DESC, search_id) l GROUP BY 1 ORDER BY 1;
