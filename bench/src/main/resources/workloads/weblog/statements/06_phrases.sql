SELECT count(DISTINCT search_text) FROM requests;
