SELECT date_trunc('month', queued_at) AS usage_month, runner_type, count(*), sum(duration_seconds), sum(charge) FROM jobs GROUP BY 1, 2 ORDER BY 1, 2;
