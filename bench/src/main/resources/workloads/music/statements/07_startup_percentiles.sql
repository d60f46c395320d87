SELECT platform, percentile_cont(0.5) WITHIN GROUP (ORDER BY startup_seconds), percentile_cont(0.99) WITHIN GROUP (ORDER BY startup_seconds),
       stddev_samp(startup_seconds)
FROM plays WHERE started_at >= TIMESTAMP '2025-04-01' GROUP BY 1 ORDER BY 1;
