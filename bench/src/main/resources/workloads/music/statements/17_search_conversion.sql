SELECT date_trunc('week', s.searched_at) AS search_week, count(*) FROM searches s
WHERE EXISTS (SELECT 1 FROM plays p WHERE p.listener_id = s.listener_id AND p.isrc = s.clicked_isrc
              AND p.started_at BETWEEN s.searched_at AND s.searched_at + INTERVAL '1 day')
GROUP BY 1 ORDER BY 1;
