SELECT repository_id, count(*) AS deployment_count, max(queued_at::date - previous_time::date) AS longest_gap_days
FROM (SELECT repository_id, queued_at, lag(queued_at) OVER (PARTITION BY repository_id ORDER BY queued_at) AS previous_time
      FROM jobs WHERE job_name = 'deploy' AND conclusion = 'success') s
GROUP BY 1 HAVING count(*) > 5 ORDER BY 3 DESC, 1 LIMIT 50;
