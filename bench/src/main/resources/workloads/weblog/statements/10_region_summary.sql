SELECT region_id, sum(is_reload), count(*), avg(load_ms), count(DISTINCT visitor_id) FROM requests GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20;
