SELECT campaign_id, count(*) FROM requests WHERE campaign_id > 0 GROUP BY 1 ORDER BY 2 DESC, 1;
