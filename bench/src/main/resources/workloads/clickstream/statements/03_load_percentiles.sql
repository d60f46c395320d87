SELECT device, country, percentile_cont(0.5) WITHIN GROUP (ORDER BY load_ms) AS p50,
       percentile_cont(0.95) WITHIN GROUP (ORDER BY load_ms) AS p95,
       percentile_disc(0.99) WITHIN GROUP (ORDER BY load_ms) AS p99
FROM page_views GROUP BY 1, 2 ORDER BY 1, 2;
