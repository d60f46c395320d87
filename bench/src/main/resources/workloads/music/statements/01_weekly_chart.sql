SELECT t.title, a.artist_name, count(*) AS play_count
FROM plays p JOIN tracks t USING (isrc) JOIN artists a USING (artist_id)
WHERE p.started_at >= TIMESTAMP '2025-05-05' AND p.started_at < TIMESTAMP '2025-05-12' AND p.played_ms >= 30000
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 50;
