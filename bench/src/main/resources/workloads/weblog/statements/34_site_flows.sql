SELECT traffic_source, search_engine, CASE WHEN search_engine = 0 AND campaign_id = 0 THEN referrer ELSE '' END, url, count(*) FROM requests WHERE
site_id = 2 AND is_reload = 0 GROUP BY 1, 2, 3, 4 ORDER BY 5 DESC, 1, 2, 3, 4 LIMIT 20 OFFSET 500;
