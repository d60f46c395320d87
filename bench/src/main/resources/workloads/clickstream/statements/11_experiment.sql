SELECT u.plan, v.variant, count(*) AS visits, avg(coalesce(v.revenue, 0)) AS mean_revenue,
       stddev_samp(coalesce(v.revenue, 0)) AS revenue_deviation, corr(v.revenue, u.birth_year) AS age_correlation
FROM visits v JOIN visitors u USING (visitor_id) GROUP BY 1, 2 ORDER BY 1, 2;
