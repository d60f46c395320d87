SELECT sum(campaign_id), count(*), avg(screen_height), avg(load_ms) FROM requests;
