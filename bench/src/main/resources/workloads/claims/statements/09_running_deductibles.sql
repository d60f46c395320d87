SELECT claim_type, count(*), sum(total_amount)
FROM (SELECT claim_type, total_amount,
             sum(deductible) OVER (PARTITION BY member_number, extract(year FROM admitted_on) ORDER BY claim_id) AS accrued
      FROM claims) t
WHERE accrued > 200 GROUP BY 1 ORDER BY 1;
