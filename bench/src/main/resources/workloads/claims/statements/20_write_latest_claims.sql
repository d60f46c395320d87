CREATE TABLE latest_claims AS
SELECT DISTINCT ON (member_number, claim_type) * FROM claims ORDER BY member_number, claim_type, received_at DESC, claim_id;

SELECT claim_type, status, count(*), sum(claim_id), sum(total_amount), max(note), max(received_at)
FROM latest_claims GROUP BY 1, 2 ORDER BY 1, 2;
