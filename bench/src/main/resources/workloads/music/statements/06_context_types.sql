SELECT coalesce(split_part(context_uri, ':', 2), 'none') AS context_type, count(*), count(DISTINCT context_uri), avg(played_ms) FROM plays GROUP BY 1 ORDER BY 1;
