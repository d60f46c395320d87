SELECT v.channel, p.device, count(*) AS views, avg(p.scroll_depth) AS mean_depth, sum(p.response_bytes) AS total_bytes
FROM page_views p JOIN visits v USING (visit_id) GROUP BY 1, 2 ORDER BY 1, 2;
