SELECT count(*), min(load_ms) FROM requests WHERE visitor_id = 4611686018427387904;
