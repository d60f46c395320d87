WITH totals AS (SELECT p.listener_id, t.artist_id, sum(p.played_ms) AS total_ms FROM plays p JOIN tracks t USING (isrc) GROUP BY 1, 2),
ranked AS (SELECT *, row_number() OVER (PARTITION BY listener_id ORDER BY total_ms DESC, artist_id) AS artist_rank FROM totals)
SELECT a.artist_name, count(*) AS fan_count FROM ranked JOIN artists a USING (artist_id) WHERE artist_rank = 1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
