WITH demand AS (SELECT city_id, check_in AS night, sum(adults) AS adult_count FROM searches GROUP BY 1, 2),
supply AS (SELECT city_id, night, sum(free_rooms) AS free_count FROM room_rates JOIN hotels USING (hotel_id) GROUP BY 1, 2)
SELECT city_id, night, coalesce(adult_count, 0) - 2 * coalesce(free_count, 0) AS shortage FROM demand FULL JOIN supply USING (city_id, night) ORDER BY 3 DESC, 1, 2 LIMIT 50;
