SELECT search_text, min(url), count(*) FROM requests WHERE url LIKE '%partner%' AND search_text <> '' GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20;
