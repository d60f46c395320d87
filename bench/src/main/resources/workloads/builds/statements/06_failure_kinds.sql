SELECT r.main_language, split_part(t.failure_message, ':', 1) AS failure_kind, count(*), count(DISTINCT j.repository_id)
FROM test_results t JOIN jobs j USING (job_id) JOIN repositories r USING (repository_id) WHERE t.outcome = 'failed' GROUP BY 1, 2 ORDER BY 1, 2;
