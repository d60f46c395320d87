SELECT * FROM page_views WHERE status >= 500 AND user_agent LIKE '%Android%' ORDER BY load_ms DESC, view_id LIMIT 100;
