SELECT previous_platform, platform, count(*)
FROM (SELECT platform, lag(platform) OVER (PARTITION BY listener_id ORDER BY started_at, play_id) AS previous_platform
      FROM plays WHERE started_at >= TIMESTAMP '2025-04-01') s
WHERE previous_platform <> platform GROUP BY 1, 2 ORDER BY 1, 2;
