SELECT count(*), min(guest_id) FROM (SELECT guest_id FROM searches WHERE guest_id IS NOT NULL EXCEPT SELECT guest_id FROM bookings WHERE cancelled_at IS NULL) g;
