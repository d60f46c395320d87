SELECT search_text, count(DISTINCT visitor_id) FROM requests WHERE search_text <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
