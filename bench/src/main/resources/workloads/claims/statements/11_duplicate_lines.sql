SELECT copies, count(*), sum(billed)
FROM (SELECT count(*) AS copies, sum(billed) AS billed
      FROM claim_lines GROUP BY claim_id, procedure_code, service_date HAVING count(*) > 1) t
GROUP BY 1 ORDER BY 1;
