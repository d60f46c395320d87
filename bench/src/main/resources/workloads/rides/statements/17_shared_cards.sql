SELECT card_token, count(DISTINCT rider_email) AS rider_count, sum(amount) AS total_amount, count(decline_reason)
FROM charges JOIN trips USING (trip_code) GROUP BY 1 HAVING count(decline_reason) > 0
ORDER BY rider_count DESC, total_amount DESC, 1 LIMIT 100;
