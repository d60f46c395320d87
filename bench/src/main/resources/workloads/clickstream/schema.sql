-- Web analytics. All join keys are text, and the page, visitor and country frequencies follow Zipf's law.
CREATE TABLE visitors (
    visitor_id VARCHAR, email VARCHAR, signup_date DATE, plan VARCHAR, country VARCHAR, birth_year INTEGER);
CREATE TABLE visits (
    visit_id VARCHAR, visitor_id VARCHAR, started_at TIMESTAMP, channel VARCHAR, campaign VARCHAR, variant VARCHAR,
    ip_address BIGINT, revenue NUMERIC(10, 2));
CREATE TABLE page_views (
    view_id BIGINT, visit_id VARCHAR, visitor_id VARCHAR, viewed_at TIMESTAMP, url VARCHAR, referrer VARCHAR,
    search_phrase VARCHAR, action VARCHAR, user_agent VARCHAR, device VARCHAR, country VARCHAR, status INTEGER,
    load_ms INTEGER, response_bytes BIGINT, scroll_depth DOUBLE PRECISION, is_bot BOOLEAN);
CREATE TABLE networks (first_address BIGINT, last_address BIGINT, provider VARCHAR);
