SELECT m.state, c.claim_type, extract(year FROM c.admitted_on) AS admission_year, count(*), sum(l.allowed)
FROM claim_lines l JOIN claims c USING (claim_id) JOIN members m USING (member_number)
GROUP BY ROLLUP (m.state, c.claim_type, extract(year FROM c.admitted_on)) ORDER BY 1, 2, 3;
