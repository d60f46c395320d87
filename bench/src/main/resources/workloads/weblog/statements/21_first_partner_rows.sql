SELECT * FROM requests WHERE url LIKE '%partner%' ORDER BY request_time, request_id LIMIT 20;
