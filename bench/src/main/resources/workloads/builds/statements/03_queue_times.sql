SELECT runner_type, extract(hour FROM queued_at) AS queue_hour, avg(extract(epoch FROM started_at - queued_at)) AS mean_seconds,
       count(*) FILTER (WHERE started_at > queued_at + INTERVAL '5 minutes') AS late_count
FROM jobs WHERE started_at IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;
