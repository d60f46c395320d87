SELECT count(*) FROM requests WHERE campaign_id <> 0;
