SELECT search_text, count(*) FROM requests WHERE search_text <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
