SELECT o.slug, o.monthly_budget, sum(j.charge) - coalesce(sum(j.credit), 0) AS spending
FROM jobs j JOIN repositories r USING (repository_id) JOIN organizations o USING (organization_id)
WHERE j.queued_at >= DATE '2025-10-01' AND j.queued_at < DATE '2025-11-01'
GROUP BY 1, 2 HAVING sum(j.charge) > o.monthly_budget ORDER BY 3 DESC, 1 LIMIT 100;
