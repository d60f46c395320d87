SELECT l.country, l.plan_name, count(*) FROM listeners l
WHERE l.plan_name <> 'free' AND NOT EXISTS (SELECT 1 FROM plays p WHERE p.listener_id = l.listener_id AND p.started_at >= TIMESTAMP '2025-05-01')
GROUP BY 1, 2 ORDER BY 1, 2;
