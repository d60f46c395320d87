SELECT site_id, stddev_samp(temperature), corr(temperature, voltage), regr_slope(latency_ms, device_id), var_pop(latency_ms::double precision)
FROM readings GROUP BY 1 ORDER BY 1;
