SELECT calibration_time::date::text AS calibration_day, count(*) FROM readings GROUP BY 1 ORDER BY 1;
