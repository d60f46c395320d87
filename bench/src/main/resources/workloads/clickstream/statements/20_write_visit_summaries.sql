CREATE TABLE visit_summaries AS
SELECT visit_id, visitor_id, min(viewed_at) AS first_view, max(viewed_at) AS last_view, count(*) AS views,
       max(load_ms) AS max_load_ms, bool_or(action = 'purchase') AS has_purchase
FROM page_views GROUP BY 1, 2;

SELECT has_purchase, count(*), count(DISTINCT visitor_id), max(visit_id), min(first_view), max(last_view), sum(views),
       sum(max_load_ms)
FROM visit_summaries GROUP BY 1 ORDER BY 1;
