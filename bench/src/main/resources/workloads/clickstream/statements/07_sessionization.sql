WITH gaps AS (
    SELECT country, viewed_at - lag(viewed_at) OVER (PARTITION BY visitor_id ORDER BY viewed_at) AS gap FROM page_views)
SELECT country, count(*) FILTER (WHERE gap IS NULL OR gap > INTERVAL '30 minutes') AS sessions
FROM gaps GROUP BY 1 ORDER BY 1;
