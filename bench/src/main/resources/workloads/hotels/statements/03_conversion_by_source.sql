SELECT split_part(s.query_string, 'utm_source=', 2) AS traffic_source, count(*) AS search_count, count(b.search_id), sum(b.total)
FROM searches s LEFT JOIN bookings b USING (search_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 40;
