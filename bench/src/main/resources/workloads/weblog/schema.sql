-- One wide table of page requests, with skewed keys and partly Cyrillic text. The statements scan, group and rank it without joins.
CREATE TABLE requests (request_id BIGINT, request_time TIMESTAMP, request_date DATE, site_id INTEGER, visitor_id BIGINT, client_ip INTEGER,
  region_id INTEGER, os SMALLINT, browser SMALLINT, campaign_id SMALLINT, search_engine SMALLINT, traffic_source SMALLINT, screen_width SMALLINT,
  screen_height SMALLINT, is_reload SMALLINT, is_download SMALLINT, load_ms INTEGER, phone_model VARCHAR, search_text VARCHAR, url VARCHAR,
  referrer VARCHAR, title VARCHAR, url_hash BIGINT);
