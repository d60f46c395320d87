WITH activity AS (SELECT DISTINCT visitor_id, date_trunc('week', started_at)::date AS week_start FROM visits),
cohorts AS (SELECT visitor_id, min(week_start) AS cohort FROM activity GROUP BY 1)
SELECT cohort, (week_start - cohort) / 7 AS week_number, count(*) AS visitors
FROM activity JOIN cohorts USING (visitor_id) GROUP BY 1, 2 ORDER BY 1, 2;
