SELECT search_engine, client_ip, count(*), sum(is_reload), avg(screen_width) FROM requests WHERE search_text <> '' GROUP BY 1, 2 ORDER BY 3 DESC, 1,
2 LIMIT 20;
