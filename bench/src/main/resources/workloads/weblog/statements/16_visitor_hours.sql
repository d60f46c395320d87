SELECT visitor_id, extract(hour FROM request_time), search_text, count(*) FROM requests GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 20;
