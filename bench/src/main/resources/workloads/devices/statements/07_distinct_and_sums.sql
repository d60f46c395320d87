SELECT firmware, count(DISTINCT gateway_id), count(*), sum(energy), avg(voltage) FROM readings GROUP BY 1 ORDER BY 1;
