SELECT o.region, o.tier, j.runner_type, sum(j.charge - coalesce(j.credit, 0))
FROM jobs j JOIN repositories r USING (repository_id) JOIN organizations o USING (organization_id)
GROUP BY ROLLUP (o.region, o.tier, j.runner_type) ORDER BY 1 NULLS LAST, 2 NULLS LAST, 3 NULLS LAST;
