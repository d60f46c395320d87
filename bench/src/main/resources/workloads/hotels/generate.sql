-- Scale 1 has 8 million searches, 4 million bookings and 7 million rates over a year. Guests, cities and hotels are skewed, and guest ids are sparse.
CREATE MACRO find_guest(n) AS n * 7919 + 100000000000;
CREATE MACRO draw_guest(k) AS find_guest(floor(count_rows(1500000) * pow(draw_uniform(k, 1), 1.5))::BIGINT);
CREATE MACRO find_search_time(n) AS TIMESTAMP '2025-01-01' + to_seconds(n * 31536000 // count_rows(8000000));
CREATE MACRO find_check_in(n) AS find_search_time(n)::DATE + draw_rank(n, 2, 120)::INTEGER;
CREATE MACRO draw_country(k, salt) AS draw_element(k, salt, ['US', 'DE', 'FR', 'GB', 'ES', 'IT', 'JP', 'BR', 'IN', 'MX', 'TH', 'PL', 'SE', 'CH']);
CREATE MACRO draw_phrase(k, salt) AS draw_element(k, salt, ['Great location', 'friendly staff', 'The room was clean', 'breakfast was cold', 'very NOISY at night',
  'would stay again', 'slow wifi', 'très bon séjour', 'Sehr schönes Zimmer', 'parking cost 25 EUR', 'the pool was closed', 'Noisy air conditioning']);

INSERT INTO cities
SELECT i, printf('%s %d', draw_element(i, 3, ['Port', 'San', 'New', 'Bad', 'Saint']), i), draw_country(i, 4), 'C' || (10 + draw_rank(i, 4, 14)),
       120 * draw_uniform(i, 5) - 55, 340 * draw_uniform(i, 6) - 170
FROM range(1, 3001) t(i);

INSERT INTO exchange_rates
SELECT 'C' || (11 + i // 365), DATE '2025-01-01' + (i % 365)::INTEGER, (100000 * (1 + i // 365) + draw_integer(i, 7, 9000))::DECIMAL(12, 0) * 0.000001
FROM range(14 * 365) t(i);

INSERT INTO hotels
SELECT i, draw_rank(i, 8, 3000), printf('%s %s %d', draw_element(i, 9, ['Hotel', 'Grand', 'Pension', 'Hôtel']), draw_element(i, 10, ['Central', 'Park', 'Plaza', 'Bellevue']), i),
       CASE WHEN draw_uniform(i, 11) < 0.4 THEN 'Chain ' || draw_rank(i, 12, 300) END, 1 + draw_integer(i, 13, 5), 8 + draw_rank(i, 14, 500),
       concat_ws(',', 'wifi', CASE WHEN draw_uniform(i, 15) < 0.3 THEN 'pool' END, CASE WHEN draw_uniform(i, 16) < 0.5 THEN 'parking' END,
         CASE WHEN draw_uniform(i, 17) < 0.1 THEN 'spa' END),
       120 * draw_uniform(draw_rank(i, 8, 3000), 5) - 55 + 0.2 * draw_uniform(i, 18), 340 * draw_uniform(draw_rank(i, 8, 3000), 6) - 170 + 0.2 * draw_uniform(i, 19)
FROM range(count_rows(100000)) t(i);

INSERT INTO guests
SELECT find_guest(i), printf('%s.%d@%s', draw_element(i, 20, ['anna', 'Li', 'jose', 'Priya', 'tom']), draw_integer(i, 21, 3000000),
         draw_element(i, 22, ['mail.example', 'Mail.example', 'post.example', 'corp.example', 'uni.example'])),
       CASE WHEN draw_uniform(i, 23) < 0.8 THEN printf('+%d (%03d) %07d', draw_rank(i, 24, 90), draw_integer(i, 25, 1000), draw_integer(i, 26, 10000000)) END,
       draw_country(i, 27), DATE '1945-01-01' + draw_integer(i, 28, 22000)::INTEGER, CASE WHEN draw_uniform(i, 29) < 0.2 THEN find_guest(draw_rank(i, 30, i + 1) - 1) END
FROM range(count_rows(1500000)) t(i);

INSERT INTO room_rates
SELECT i // 365, DATE '2025-01-01' + (i % 365)::INTEGER, convert_cents(4000 + draw_rank(i // 365, 31, 40000) + 500 * draw_integer(i // 3, 32, 9)), draw_rank(i, 33, 30) - 1
FROM range(365 * count_rows(20000)) t(i);

INSERT INTO searches
SELECT i, CASE WHEN i % 2 = 0 OR draw_uniform(i, 34) < 0.4 THEN draw_guest(i) END, draw_rank(i, 35, 3000), find_search_time(i), find_check_in(i), draw_rank(i, 36, 5),
       printf('sort=%s&max_price=%d&utm_source=%s', draw_element(i, 37, ['popularity', 'price', 'score', 'distance']), 10 * draw_rank(i, 38, 90),
         draw_element(i, 39, ['direct', 'search', 'newsletter', 'partner' || draw_rank(i, 40, 2000)])), 20 + exp(7 * draw_uniform(i, 41))
FROM range(count_rows(8000000)) t(i);

INSERT INTO bookings
SELECT printf('%04X-%06X', hash_key(i, 42) >> 16, i), 2 * i, draw_guest(2 * i), floor(count_rows(100000) * pow(draw_uniform(i, 43), 3)),
       find_search_time(2 * i) + to_seconds(draw_rank(i, 44, 7200)), find_check_in(2 * i), find_check_in(2 * i) + draw_rank(i, 45, 14)::INTEGER,
       convert_cents(draw_rank(i, 45, 14) * (4000 + draw_rank(i, 46, 50000))), draw_element(i, 47, ['web', 'ios', 'android', 'agent', 'phone']),
       CASE WHEN draw_uniform(i, 48) < 0.15 THEN find_search_time(2 * i) + to_seconds(7200 + draw_rank(i, 49, 2000000)) END, draw_uniform(i, 50) < 0.6
FROM range(count_rows(4000000)) t(i);

INSERT INTO reviews
SELECT printf('%04X-%06X', hash_key(i, 42) >> 16, i), 11 - draw_rank(i, 51, 10), draw_element(i, 52, ['en', 'de', 'fr', 'es', 'ja']),
       printf('%s, %s. Room %d: %s!', draw_phrase(i, 53), draw_phrase(i, 54), draw_rank(i, 55, 900), draw_phrase(i, 56))
FROM range(count_rows(4000000)) t(i) WHERE draw_uniform(i, 57) < 0.35;
