SELECT site_id, count(*) FROM reports WHERE regexp_replace(log_line, '[a-z]+ 50[0-9] in [0-9]{4,}ms', '') <> log_line GROUP BY 1 ORDER BY 1;
