SELECT search_text FROM requests WHERE search_text <> '' ORDER BY request_time, search_text LIMIT 20;
