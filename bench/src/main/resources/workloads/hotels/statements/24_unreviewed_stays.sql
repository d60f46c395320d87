SELECT b.booking_code, g.email, b.total FROM bookings b JOIN guests g USING (guest_id)
WHERE b.check_out BETWEEN DATE '2025-06-01' AND DATE '2025-08-31' AND b.booking_code NOT IN (SELECT booking_code FROM reviews)
  AND (b.total > 2000 OR b.hotel_id IN (SELECT hotel_id FROM hotels WHERE amenities LIKE '%spa%'))
ORDER BY b.total DESC, b.booking_code LIMIT 100;
