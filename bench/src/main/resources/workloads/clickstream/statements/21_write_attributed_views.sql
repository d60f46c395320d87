CREATE TABLE attributed_views AS
SELECT p.*, v.channel, v.campaign
FROM page_views p JOIN visits v USING (visit_id) WHERE p.viewed_at >= TIMESTAMP '2025-03-01';

SELECT channel, device, count(*), count(campaign), sum(view_id), sum(length(url)), max(referrer), sum(scroll_depth)
FROM attributed_views GROUP BY 1, 2 ORDER BY 1, 2;
