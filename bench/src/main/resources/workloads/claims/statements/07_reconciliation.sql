WITH owed AS (SELECT claim_id, sum(allowed - copay) AS amount FROM claim_lines GROUP BY 1),
paid AS (SELECT claim_id, sum(amount) AS amount FROM payments GROUP BY 1)
SELECT CASE WHEN paid.amount IS NULL THEN 'unpaid' WHEN owed.amount IS NULL THEN 'no lines'
            WHEN paid.amount > owed.amount THEN 'overpaid' ELSE 'underpaid' END AS outcome,
       count(*), sum(abs(coalesce(paid.amount, 0) - coalesce(owed.amount, 0)))
FROM owed FULL JOIN paid USING (claim_id) GROUP BY 1 ORDER BY 1;
