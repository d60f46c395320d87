SELECT split_part(referrer, '/', 3) AS host, count(*) AS views, avg(length(url)) AS mean_url_length, min(url)
FROM page_views WHERE referrer IS NOT NULL GROUP BY 1 ORDER BY views DESC, host LIMIT 25;
