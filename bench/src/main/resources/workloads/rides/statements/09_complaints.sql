SELECT city, count(*), avg(wait_seconds)
FROM reviews JOIN trips USING (trip_code) JOIN zones ON zone_code = pickup_zone
WHERE stars <= 3 AND (lower(review_text) LIKE '%late%' OR review_text LIKE '%detour%') GROUP BY 1 ORDER BY 1;
