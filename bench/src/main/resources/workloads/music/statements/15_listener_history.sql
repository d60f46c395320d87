SELECT p.started_at, t.title, a.artist_name, p.played_ms, p.platform
FROM plays p JOIN tracks t USING (isrc) JOIN artists a USING (artist_id) WHERE p.listener_id = 5000013000 ORDER BY p.started_at DESC, p.play_id LIMIT 100;
