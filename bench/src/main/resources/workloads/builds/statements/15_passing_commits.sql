SELECT date_trunc('quarter', first_queued) AS push_quarter, count(*), count(*) FILTER (WHERE has_passed), avg(total_seconds)
FROM (SELECT sha, min(queued_at) AS first_queued, bool_and(conclusion = 'success') AS has_passed, sum(duration_seconds) AS total_seconds FROM jobs GROUP BY 1) s
GROUP BY 1 ORDER BY 1;
