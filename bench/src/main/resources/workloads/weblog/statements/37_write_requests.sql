CREATE TABLE slow_requests AS SELECT * FROM requests WHERE load_ms > 1000; SELECT count(*), sum(length(title)), min(url), max(referrer),
sum(client_ip) FROM slow_requests;
