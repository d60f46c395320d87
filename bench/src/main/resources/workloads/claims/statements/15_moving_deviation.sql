SELECT claim_type, count(*)
FROM (SELECT claim_type, total_amount::float8 AS amount, avg(total_amount::float8) OVER recent AS mean,
             stddev(total_amount::float8) OVER recent AS deviation
      FROM claims WHERE admitted_on >= DATE '2024-01-01'
      WINDOW recent AS (PARTITION BY provider_code ORDER BY claim_id ROWS BETWEEN 29 PRECEDING AND CURRENT ROW)) t
WHERE amount > mean + 3 * deviation + 1 GROUP BY 1 ORDER BY 1;
