-- A travel site: hotels, their nightly rates, and the searches, bookings and reviews of its guests.
CREATE TABLE cities (city_id INTEGER, city_name VARCHAR, country_code VARCHAR, currency VARCHAR, latitude DOUBLE PRECISION, longitude DOUBLE PRECISION);
CREATE TABLE exchange_rates (currency VARCHAR, rate_date DATE, euros NUMERIC(12, 6));
CREATE TABLE hotels (hotel_id INTEGER, city_id INTEGER, hotel_name VARCHAR, chain_name VARCHAR, stars SMALLINT, room_count INTEGER, amenities VARCHAR,
  latitude DOUBLE PRECISION, longitude DOUBLE PRECISION);
CREATE TABLE guests (guest_id BIGINT, email VARCHAR, phone VARCHAR, home_country VARCHAR, born_on DATE, referrer_id BIGINT);
CREATE TABLE room_rates (hotel_id INTEGER, night DATE, price NUMERIC(9, 2), free_rooms INTEGER);
CREATE TABLE searches (search_id BIGINT, guest_id BIGINT, city_id INTEGER, searched_at TIMESTAMP, check_in DATE, adults SMALLINT, query_string VARCHAR, latency_ms REAL);
CREATE TABLE bookings (booking_code VARCHAR, search_id BIGINT, guest_id BIGINT, hotel_id INTEGER, booked_at TIMESTAMP, check_in DATE, check_out DATE,
  total NUMERIC(11, 2), channel VARCHAR, cancelled_at TIMESTAMP, is_refundable BOOLEAN);
CREATE TABLE reviews (booking_code VARCHAR, score SMALLINT, review_language VARCHAR, body VARCHAR);
