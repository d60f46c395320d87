SELECT date_trunc('week', pushed_at) AS push_week, count(DISTINCT author_email), count(DISTINCT repository_id)
FROM commits WHERE author_email NOT LIKE '%[bot]%' GROUP BY 1 ORDER BY 1;
