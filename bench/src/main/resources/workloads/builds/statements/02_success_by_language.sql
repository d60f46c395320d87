SELECT r.main_language, r.is_private, count(*), avg(CASE WHEN j.conclusion = 'success' THEN 1 ELSE 0 END) AS success_rate
FROM jobs j JOIN repositories r USING (repository_id) WHERE j.conclusion <> 'cancelled' GROUP BY 1, 2 ORDER BY 1, 2;
