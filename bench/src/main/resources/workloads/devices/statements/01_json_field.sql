SELECT payload::json ->> 'status' AS status, count(*) FROM reports GROUP BY 1 ORDER BY 1;
