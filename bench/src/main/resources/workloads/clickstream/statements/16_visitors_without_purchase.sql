SELECT split_part(email, '@', 2) AS mail_domain, count(*) AS visitors
FROM visitors u
WHERE NOT EXISTS (SELECT 1 FROM page_views p WHERE p.visitor_id = u.visitor_id AND p.action = 'purchase')
GROUP BY 1 ORDER BY visitors DESC, 1 LIMIT 20;
