SELECT suite_path, test_name, count(*) AS run_count, count(*) FILTER (WHERE outcome = 'failed') AS failure_count
FROM test_results WHERE outcome <> 'skipped' GROUP BY 1, 2
HAVING count(*) >= 50 AND count(*) FILTER (WHERE outcome = 'failed') * 10 > count(*) ORDER BY 4 DESC, 1, 2 LIMIT 100;
