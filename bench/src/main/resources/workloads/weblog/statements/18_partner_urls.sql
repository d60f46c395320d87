SELECT count(*) FROM requests WHERE url LIKE '%partner%';
