SELECT j.job_id, j.queued_at, t.suite_path, t.test_name, t.failure_message FROM test_results t JOIN jobs j USING (job_id)
WHERE t.failure_message LIKE 'Timeout%billing%' AND j.runner_type LIKE 'linux%' ORDER BY 2 DESC, 1, 3, 4, 5 LIMIT 100;
