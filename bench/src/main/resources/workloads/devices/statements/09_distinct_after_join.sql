SELECT region, count(DISTINCT gateway_id), count(DISTINCT model), sum(energy) FROM readings JOIN devices USING (device_id) GROUP BY 1 ORDER BY 1;
