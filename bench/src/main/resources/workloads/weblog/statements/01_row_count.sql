SELECT count(*) FROM requests;
