SELECT c.country_code, extract(quarter FROM b.booked_at) AS booking_quarter, sum(b.total * x.euros) AS revenue
FROM bookings b JOIN hotels h USING (hotel_id) JOIN cities c USING (city_id) LEFT JOIN exchange_rates x ON x.currency = c.currency AND x.rate_date = CAST(b.booked_at AS DATE)
WHERE b.cancelled_at IS NULL GROUP BY 1, 2 ORDER BY 1, 2;
