SELECT path, count(*) AS visits
FROM (SELECT string_agg(action, '>' ORDER BY viewed_at, view_id) AS path
      FROM page_views WHERE viewed_at < TIMESTAMP '2025-01-22' GROUP BY visit_id) t
GROUP BY 1 ORDER BY visits DESC, path LIMIT 20;
