SELECT split_part(url, '/', 4) AS section, count(*) AS visits
FROM (SELECT url, row_number() OVER (PARTITION BY visit_id ORDER BY viewed_at, view_id) AS view_number FROM page_views) t
WHERE view_number = 1 GROUP BY 1 ORDER BY 1;
