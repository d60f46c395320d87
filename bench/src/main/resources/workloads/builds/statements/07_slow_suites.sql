SELECT suite_path, sum(duration_ms) AS total_ms, percentile_cont(0.9) WITHIN GROUP (ORDER BY duration_ms)
FROM test_results WHERE outcome = 'passed' GROUP BY 1 ORDER BY 2 DESC LIMIT 30;
