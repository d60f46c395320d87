SELECT trip_date, count(*), sum(fare) FROM trips t
WHERE outcome = 'completed' AND NOT EXISTS (SELECT 1 FROM charges c WHERE c.trip_code = t.trip_code AND decline_reason IS NULL)
GROUP BY 1 ORDER BY 1;
