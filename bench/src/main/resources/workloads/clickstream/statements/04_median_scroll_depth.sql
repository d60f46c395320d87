SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY scroll_depth), avg(scroll_depth), stddev(scroll_depth)
FROM page_views;
