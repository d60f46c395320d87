SELECT procedure_code, avg(billed / units) AS mean_unit_price, avg(allowed / billed) AS mean_allowed_share, count(*) AS lines
FROM claim_lines GROUP BY 1 ORDER BY lines DESC, 1 LIMIT 50;
