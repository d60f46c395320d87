SELECT a.procedure_code, b.procedure_code, count(*) AS pairs
FROM claim_lines a JOIN claim_lines b ON a.claim_id = b.claim_id AND a.procedure_code < b.procedure_code
WHERE a.service_date >= DATE '2024-07-01' AND b.service_date >= DATE '2024-07-01'
GROUP BY 1, 2 ORDER BY pairs DESC, 1, 2 LIMIT 20;
