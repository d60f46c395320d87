SELECT screen_width, screen_height, count(*) FROM requests WHERE site_id = 2 AND traffic_source IN (-1, 6) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT
20 OFFSET 2000;
