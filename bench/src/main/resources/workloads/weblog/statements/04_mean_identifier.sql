SELECT avg(visitor_id) FROM requests;
