-- DuckDB divides in floating point, so no share may equal the threshold.
SELECT units, count(*)
FROM (SELECT units, billed / sum(billed) OVER (PARTITION BY claim_id) AS billed_share
      FROM claim_lines WHERE service_date >= DATE '2024-01-01') t
WHERE billed_share > 0.750000001 GROUP BY 1 ORDER BY 1;
