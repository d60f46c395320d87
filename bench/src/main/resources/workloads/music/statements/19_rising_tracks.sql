WITH monthly AS (SELECT isrc, date_trunc('month', started_at) AS play_month, count(*) AS play_count FROM plays GROUP BY 1, 2)
SELECT c.isrc, c.play_month, c.play_count - b.play_count AS gain
FROM monthly c JOIN monthly b ON b.isrc = c.isrc AND b.play_month = c.play_month - INTERVAL '1 month'
WHERE b.play_count >= 20 ORDER BY 3 DESC, 1, 2 LIMIT 25;
