SELECT platform, app_version, count(*), round(100.0 * count(*) FILTER (WHERE played_ms < 30000) / count(*), 2) AS skip_percent,
       sum(CASE WHEN end_reason = 'error' THEN 1 ELSE 0 END) AS error_count
FROM plays WHERE NOT is_offline GROUP BY 1, 2 HAVING count(*) > 5000 ORDER BY 1, 2;
