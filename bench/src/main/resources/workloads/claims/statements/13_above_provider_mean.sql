SELECT status, count(*), max(total_amount)
FROM claims c WHERE total_amount > 2 * (SELECT avg(total_amount) FROM claims o WHERE o.provider_code = c.provider_code)
GROUP BY 1 ORDER BY 1;
