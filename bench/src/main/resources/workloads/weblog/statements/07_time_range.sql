SELECT min(request_time), max(request_date) FROM requests;
