SELECT extract(dow FROM viewed_at) AS day_of_week, extract(hour FROM viewed_at) AS hour_of_day,
       avg(CASE WHEN status >= 400 THEN 1.0 ELSE 0 END) AS error_rate, regr_slope(load_ms, ln(response_bytes)) AS slope
FROM page_views GROUP BY 1, 2 ORDER BY 1, 2;
