SELECT search_text, min(url), min(title), count(DISTINCT visitor_id) FROM requests WHERE title LIKE '%Search — билеты%' AND url NOT LIKE
'%.org/%' AND search_text <> '' GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 20;
