SELECT os, phone_model, count(DISTINCT visitor_id) FROM requests WHERE phone_model <> '' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;
