SELECT viewed_at::date AS view_date, count(*) AS views, count(DISTINCT visitor_id) AS visitors,
       count(DISTINCT visit_id) AS visits
FROM page_views GROUP BY 1 ORDER BY 1;
