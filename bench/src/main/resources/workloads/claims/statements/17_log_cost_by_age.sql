SELECT (c.admitted_on - m.birth_date) / 3652 AS age_decade, m.sex, exp(avg(ln(c.total_amount))) AS geometric_mean,
       avg(sqrt(c.total_amount) * m.risk_score) AS weighted_root
FROM claims c JOIN members m USING (member_number) WHERE c.status = 'approved' GROUP BY 1, 2 ORDER BY 1, 2;
