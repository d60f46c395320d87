SELECT decile, count(*), min(spent), sum(spent) FROM (
  SELECT spent, ntile(10) OVER (ORDER BY spent, guest_id) AS decile FROM (SELECT guest_id, sum(total) AS spent FROM bookings GROUP BY 1) g) d
GROUP BY 1 ORDER BY 1;
