SELECT regexp_replace(url, '^.*utm_source=([a-z0-9]+).*$', '\1') AS source, count(*) AS views
FROM page_views WHERE url LIKE '%utm_source=%' GROUP BY 1 ORDER BY 1;
