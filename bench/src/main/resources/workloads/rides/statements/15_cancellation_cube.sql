SELECT platform, service_level, is_shared, count(*), sum(CASE WHEN outcome <> 'completed' THEN 1 ELSE 0 END)
FROM (SELECT split_part(app_version, '/', 1) AS platform, service_level, is_shared, outcome FROM trips) t
GROUP BY CUBE (platform, service_level, is_shared) ORDER BY 1 NULLS LAST, 2 NULLS LAST, 3 NULLS LAST;
