SELECT a.label, date_trunc('month', p.started_at) AS play_month, sum(p.royalty) AS royalties, sum(coalesce(p.ad_revenue, 0)) AS ad_revenue
FROM plays p JOIN tracks t USING (isrc) JOIN artists a USING (artist_id)
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 100;
