SELECT processor, service_level, count(*), sum(amount - fare)
FROM charges JOIN trips USING (trip_code) WHERE amount > fare AND decline_reason IS NULL GROUP BY 1, 2 ORDER BY 1, 2;
