SELECT started_at::date AS play_date, count(DISTINCT listener_id), count(*), sum(played_ms) FROM plays GROUP BY 1 ORDER BY 1;
