SELECT extract(dow FROM started_at) AS weekday, extract(hour FROM started_at) AS play_hour, count(*), count(*) FILTER (WHERE platform IN ('car', 'speaker'))
FROM plays GROUP BY 1, 2 ORDER BY 1, 2;
