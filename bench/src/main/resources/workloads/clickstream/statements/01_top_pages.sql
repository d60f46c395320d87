SELECT url, count(*) AS views, avg(load_ms) AS mean_load_ms
FROM page_views WHERE NOT is_bot GROUP BY url ORDER BY views DESC, url LIMIT 20;
