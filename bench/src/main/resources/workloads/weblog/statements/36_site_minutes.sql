SELECT date_trunc('minute', request_time), count(*) FROM requests WHERE site_id = 2 AND request_date BETWEEN '2025-03-10' AND '2025-03-11' GROUP BY 1
ORDER BY 1 LIMIT 20 OFFSET 500;
