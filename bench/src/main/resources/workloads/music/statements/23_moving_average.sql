SELECT platform, play_date, hours, avg(hours) OVER (PARTITION BY platform ORDER BY play_date ROWS 6 PRECEDING), hours / sum(hours) OVER (PARTITION BY play_date)
FROM (SELECT platform, started_at::date AS play_date, sum(played_ms)::double precision / 3600000 AS hours FROM plays GROUP BY 1, 2) s ORDER BY 1, 2;
