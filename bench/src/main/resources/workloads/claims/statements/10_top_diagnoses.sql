SELECT * FROM (
    SELECT m.state, c.diagnosis_code, count(DISTINCT c.member_number) AS patients,
           rank() OVER (PARTITION BY m.state ORDER BY count(DISTINCT c.member_number) DESC) AS diagnosis_rank
    FROM claims c JOIN members m USING (member_number) GROUP BY 1, 2) t
WHERE diagnosis_rank <= 3 ORDER BY 1, 4, 2;
