SELECT site_id, avg(length(url)), count(*) FROM requests WHERE url <> '' GROUP BY 1 HAVING count(*) > 20000 ORDER BY 2 DESC, 1 LIMIT 20;
