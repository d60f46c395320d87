SELECT j.job_name, count(*), count(t.job_id), avg(t.test_count)
FROM jobs j LEFT JOIN (SELECT job_id, count(*) AS test_count FROM test_results GROUP BY 1) t ON t.job_id = j.job_id
WHERE j.job_name LIKE '%tests' GROUP BY 1 ORDER BY 1;
