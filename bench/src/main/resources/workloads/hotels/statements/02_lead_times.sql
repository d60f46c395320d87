SELECT least(check_in - CAST(booked_at AS DATE), 60) AS lead_days, count(*), count(cancelled_at), avg(check_out - check_in), bool_and(is_refundable) FROM bookings GROUP BY 1 ORDER BY 1;
