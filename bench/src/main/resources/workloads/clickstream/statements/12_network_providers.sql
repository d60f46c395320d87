SELECT n.provider, count(*) AS visits, sum(v.revenue) AS revenue
FROM visits v LEFT JOIN networks n ON v.ip_address BETWEEN n.first_address AND n.last_address
GROUP BY 1 ORDER BY visits DESC, 1 LIMIT 20;
