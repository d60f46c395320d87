SELECT date_trunc('week', happened_at) AS activity_week, kind, count(*), count(DISTINCT guest_id) FROM (
  SELECT searched_at AS happened_at, 'search' AS kind, guest_id FROM searches WHERE adults > 2
  UNION ALL SELECT booked_at, 'booking', guest_id FROM bookings
  UNION ALL SELECT cancelled_at, 'cancellation', guest_id FROM bookings WHERE cancelled_at IS NOT NULL) a
GROUP BY 1, 2 ORDER BY 1, 2;
