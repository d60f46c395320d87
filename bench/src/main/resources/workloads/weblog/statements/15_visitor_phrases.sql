SELECT visitor_id, search_text, count(*) FROM requests GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;
