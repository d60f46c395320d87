WITH norms AS (SELECT procedure_code, avg(billed) AS mean, stddev(billed) AS deviation FROM claim_lines GROUP BY 1)
SELECT modifier, count(*), sum(billed)
FROM claim_lines JOIN norms USING (procedure_code) WHERE billed > mean + 3 * deviation GROUP BY 1 ORDER BY 1;
