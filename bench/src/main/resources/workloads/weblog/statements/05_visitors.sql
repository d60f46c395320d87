SELECT count(DISTINCT visitor_id) FROM requests;
