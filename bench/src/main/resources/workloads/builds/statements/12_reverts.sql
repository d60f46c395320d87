SELECT r.repository_name, count(*) AS revert_count, max(c.pushed_at) FROM commits c JOIN repositories r USING (repository_id)
WHERE lower(c.subject) LIKE 'revert%' AND c.branch = 'main' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
