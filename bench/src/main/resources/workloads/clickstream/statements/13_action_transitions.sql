SELECT action, next_action, count(*) AS transitions
FROM (SELECT action, lead(action) OVER (PARTITION BY visit_id ORDER BY viewed_at, view_id) AS next_action
      FROM page_views WHERE viewed_at >= TIMESTAMP '2025-02-15') t
GROUP BY 1, 2 ORDER BY 1, 2;
