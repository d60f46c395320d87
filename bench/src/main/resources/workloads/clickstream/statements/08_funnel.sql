WITH steps AS (
    SELECT visit_id, min(viewed_at) FILTER (WHERE action = 'view') AS viewed,
           min(viewed_at) FILTER (WHERE action = 'cart') AS carted,
           max(viewed_at) FILTER (WHERE action = 'purchase') AS purchased
    FROM page_views GROUP BY 1)
SELECT count(viewed), count(*) FILTER (WHERE carted > viewed), count(*) FILTER (WHERE carted > viewed AND purchased > carted)
FROM steps;
