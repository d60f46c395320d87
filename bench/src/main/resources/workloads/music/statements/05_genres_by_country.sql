SELECT l.country, t.genre, count(*), avg(least(p.played_ms::double precision / t.duration_ms, 1)) AS completion
FROM plays p JOIN listeners l USING (listener_id) JOIN tracks t USING (isrc) GROUP BY 1, 2 ORDER BY 1, 2;
