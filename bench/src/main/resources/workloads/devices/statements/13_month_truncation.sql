SELECT date_trunc('month', calibration_time)::date, extract(hour FROM calibration_time)::integer, count(*) FROM readings
WHERE extract(isodow FROM calibration_time) < 6 GROUP BY 1, 2 ORDER BY 1, 2;
