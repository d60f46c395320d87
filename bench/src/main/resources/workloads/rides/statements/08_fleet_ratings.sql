SELECT coalesce(fleet_name, 'independent') AS fleet, count(*) AS review_count, avg(stars), count(*) FILTER (WHERE stars <= 2)
FROM reviews JOIN trips USING (trip_code) JOIN drivers USING (license_number) GROUP BY 1 ORDER BY review_count DESC, 1 LIMIT 50;
