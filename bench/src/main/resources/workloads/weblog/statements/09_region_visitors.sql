SELECT region_id, count(DISTINCT visitor_id) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
