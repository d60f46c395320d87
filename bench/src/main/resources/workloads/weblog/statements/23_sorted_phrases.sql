SELECT search_text FROM requests WHERE search_text <> '' ORDER BY search_text LIMIT 20;
