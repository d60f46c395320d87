CREATE TABLE line_facts AS
SELECT l.*, c.member_number, c.diagnosis_code, p.specialty, round(l.allowed * 0.8, 2) AS insurer_share,
       c.claim_type || '/' || c.status AS category
FROM claim_lines l JOIN claims c USING (claim_id) JOIN providers p USING (provider_code)
WHERE l.service_date >= DATE '2024-01-01';

SELECT category, count(*), sum(line_id), sum(insurer_share), count(DISTINCT specialty), max(member_number), count(modifier)
FROM line_facts GROUP BY 1 ORDER BY 1;
