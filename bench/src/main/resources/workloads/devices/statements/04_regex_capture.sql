SELECT regexp_replace(log_line, '^[0-9.]+ [A-Z]+ https?://(?:www\.)?([^/]+)/.*$', '\1') AS host, count(*) FROM reports GROUP BY 1 ORDER BY 1;
