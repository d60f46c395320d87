WITH revenue AS (SELECT listener_id, sum(amount) AS paid FROM invoices WHERE status = 'paid' AND invoice_date >= DATE '2025-01-01' GROUP BY 1),
costs AS (SELECT listener_id, sum(royalty) AS royalties, sum(ad_revenue) AS ads FROM plays GROUP BY 1)
SELECT l.plan_name, count(*), sum(coalesce(r.paid::numeric(18, 4), c.ads, 0) - coalesce(c.royalties, 0)) AS margin
FROM listeners l LEFT JOIN revenue r USING (listener_id) LEFT JOIN costs c USING (listener_id) GROUP BY 1 ORDER BY 1;
