SELECT loyalty_tier, least(coalesce(trip_count, 0), 20) AS frequency, count(*), sum(revenue)
FROM riders LEFT JOIN (SELECT rider_email, count(*) AS trip_count, sum(fare) AS revenue FROM trips GROUP BY 1) t USING (rider_email)
GROUP BY 1, 2 ORDER BY 1, 2;
