SELECT floor(ln(play_count::double precision)) AS bucket, count(*), avg(track_count), max(last_play)
FROM (SELECT listener_id, count(*) AS play_count, count(DISTINCT isrc) AS track_count, max(started_at) AS last_play FROM plays GROUP BY 1) s GROUP BY 1 ORDER BY 1;
