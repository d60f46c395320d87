SELECT tier, usage_date, sum(spending) OVER (PARTITION BY tier ORDER BY usage_date)
FROM (SELECT o.tier, j.queued_at::date AS usage_date, sum(j.charge) AS spending
      FROM jobs j JOIN repositories r USING (repository_id) JOIN organizations o USING (organization_id) GROUP BY 1, 2) s ORDER BY 1, 2;
