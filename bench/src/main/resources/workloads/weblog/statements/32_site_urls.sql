SELECT url, count(*) FROM requests WHERE site_id = 2 AND request_date BETWEEN '2025-03-01' AND '2025-03-28' AND is_reload = 0 AND url <> '' GROUP BY
1 ORDER BY 2 DESC, 1 LIMIT 20;
