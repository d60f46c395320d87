WITH latest AS (
  SELECT j.repository_id, j.conclusion, row_number() OVER (PARTITION BY j.repository_id ORDER BY j.queued_at DESC, j.job_id DESC) AS recency
  FROM jobs j JOIN commits c USING (sha) WHERE c.branch = 'main' AND j.job_name = 'unit-tests')
SELECT o.tier, count(*) FROM latest JOIN repositories r USING (repository_id) JOIN organizations o USING (organization_id)
WHERE recency = 1 AND conclusion = 'failure' GROUP BY 1 ORDER BY 1;
