SELECT extract(month FROM night) AS rate_month, count(*), max(price - previous_price) FROM (
  SELECT night, price, lag(price) OVER (PARTITION BY hotel_id ORDER BY night) AS previous_price FROM room_rates) r
WHERE price > 1.25 * previous_price GROUP BY 1 ORDER BY 1;
