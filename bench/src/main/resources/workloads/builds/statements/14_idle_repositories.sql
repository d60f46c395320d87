SELECT o.region, count(*) FROM repositories r JOIN organizations o USING (organization_id)
WHERE r.repository_id NOT IN (SELECT repository_id FROM commits WHERE pushed_at >= DATE '2025-10-01') GROUP BY 1 ORDER BY 1;
