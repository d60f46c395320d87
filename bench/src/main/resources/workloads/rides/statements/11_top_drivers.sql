SELECT * FROM (
  SELECT city, license_number, sum(fare) AS revenue, rank() OVER (PARTITION BY city ORDER BY sum(fare) DESC) AS revenue_rank
  FROM trips JOIN zones ON zone_code = pickup_zone GROUP BY 1, 2) t
WHERE revenue_rank <= 3 ORDER BY city, revenue_rank, license_number;
