SELECT extract(year FROM l.signup_date) AS signup_year, extract(month FROM p.started_at) AS play_month, count(DISTINCT p.listener_id)
FROM plays p JOIN listeners l USING (listener_id) GROUP BY 1, 2 ORDER BY 1, 2;
