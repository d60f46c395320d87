SELECT title, count(*) FROM requests WHERE site_id = 2 AND is_reload = 0 AND is_download <> 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20 OFFSET 500;
