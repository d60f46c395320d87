SELECT method, count(*), sum(amount)
FROM payments
WHERE amount * 3 > ALL (SELECT total_amount FROM claims WHERE lower(note) LIKE '%urgent%' AND denial_reason = 'duplicate')
GROUP BY 1 ORDER BY 1;
