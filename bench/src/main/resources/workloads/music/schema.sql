-- A music streaming service: the catalog, the listeners, and their plays, searches and invoices.
CREATE TABLE artists (artist_id INTEGER, artist_name VARCHAR, label VARCHAR, home_country VARCHAR);
CREATE TABLE tracks (isrc VARCHAR, artist_id INTEGER, title VARCHAR, genre VARCHAR, duration_ms INTEGER, release_date DATE, tempo DOUBLE PRECISION,
  is_explicit BOOLEAN);
CREATE TABLE listeners (listener_id BIGINT, email VARCHAR, country VARCHAR, plan_name VARCHAR, signup_date DATE, birth_year INTEGER);
CREATE TABLE plays (play_id BIGINT, listener_id BIGINT, isrc VARCHAR, started_at TIMESTAMP, played_ms INTEGER, platform VARCHAR, app_version VARCHAR,
  context_uri VARCHAR, end_reason VARCHAR, is_offline BOOLEAN, startup_seconds DOUBLE PRECISION, royalty NUMERIC(10, 6), ad_revenue NUMERIC(8, 4));
CREATE TABLE searches (search_id BIGINT, listener_id BIGINT, searched_at TIMESTAMP, phrase VARCHAR, result_count INTEGER, clicked_isrc VARCHAR);
CREATE TABLE invoices (invoice_number VARCHAR, listener_id BIGINT, invoice_date DATE, currency VARCHAR, amount NUMERIC(10, 2), tax NUMERIC(10, 3),
  discount NUMERIC(8, 1), status VARCHAR);
