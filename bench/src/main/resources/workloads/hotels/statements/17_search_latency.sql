SELECT CAST(searched_at AS DATE) AS search_date, percentile_disc(0.99) WITHIN GROUP (ORDER BY CAST(latency_ms AS DOUBLE PRECISION)) AS p99, count(DISTINCT city_id)
FROM searches GROUP BY 1 ORDER BY 1;
