SELECT title, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
