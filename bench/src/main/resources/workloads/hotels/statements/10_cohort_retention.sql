WITH cohorts AS (SELECT guest_id, min(date_trunc('month', booked_at)) AS first_month FROM bookings GROUP BY 1)
SELECT first_month, extract(month FROM booked_at) - extract(month FROM first_month) AS month_offset, count(DISTINCT guest_id)
FROM bookings JOIN cohorts USING (guest_id) GROUP BY 1, 2 ORDER BY 1, 2;
