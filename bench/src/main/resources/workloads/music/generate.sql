-- Scale 1 has 12 million plays over 180 days. A few tracks and artists have most plays, and the listeners' activity is skewed.
CREATE MACRO draw_word(k, salt) AS draw_element(k, salt, ['love', 'night', 'summer', 'heart', 'blue', 'fire', 'rain', 'home', 'dream', 'dance', 'gold',
  'river', 'wild', 'moon', 'city', 'light', 'road', 'echo', 'storm', 'paper', 'corazón', 'winter', 'ghost', 'ocean', 'velvet', 'neon', 'garden', 'silver']);
CREATE MACRO draw_country(k, salt) AS draw_element(k, salt, ['US', 'BR', 'DE', 'GB', 'MX', 'IN', 'FR', 'ES', 'SE', 'JP', 'CA', 'AU', 'NL', 'PL', 'IT', 'AR']);
CREATE MACRO format_isrc(n) AS printf('QZ%03X%07d', draw_integer(n, 1, 4096), n * 7919 % 10000000);

INSERT INTO artists
SELECT i, printf('The %s %s %d', draw_word(i, 2), draw_word(i, 3), i), printf('Label %d Records', draw_rank(i, 4, 900)), draw_country(i, 5)
FROM range(1, count_rows(60000) + 1) t(i);

INSERT INTO tracks
SELECT format_isrc(i), draw_rank(i, 6, count_rows(60000)),
       printf('%s %s %s%s', draw_word(i, 7), draw_word(i, 8), draw_word(i, 9), draw_element(i, 10, ['', '', '', ' (Remix)', ' - Live', ' (Acoustic)'])),
       draw_element(i, 11, ['pop', 'hip hop', 'rock', 'latin', 'electronic', 'r&b', 'country', 'indie', 'metal', 'jazz', 'classical', 'folk']),
       90000 + draw_integer(i, 12, 240000), DATE '2025-06-01' - draw_rank(i, 13, 20000)::INTEGER, 60 + 120 * draw_uniform(i, 14), draw_uniform(i, 15) < 0.2
FROM range(1, count_rows(800000) + 1) t(i);

INSERT INTO listeners
SELECT 5000000000 + i * 13, printf('%s.%d@%s', draw_word(i, 16), i, draw_element(i, 17, ['mail.example', 'post.example', 'Inbox.example', 'uni.example'])),
       draw_country(i, 18), draw_element(i, 19, ['free', 'individual', 'family', 'student', 'duo']), DATE '2020-01-01' + draw_integer(i, 20, 1826)::INTEGER,
       CASE WHEN draw_uniform(i, 21) < 0.85 THEN 2008 - draw_rank(i, 22, 60) END
FROM range(count_rows(1000000)) t(i);

INSERT INTO plays
SELECT i, 5000000000 + 13 * floor(count_rows(1000000) * pow(draw_uniform(i, 23), 3)), format_isrc(draw_rank(i, 24, count_rows(800000))),
       TIMESTAMP '2025-01-01' + to_seconds(i * 15552000 // count_rows(12000000) + draw_integer(i, 25, 600)),
       CASE WHEN draw_uniform(i, 26) < 0.3 THEN draw_integer(i, 27, 30000) ELSE 30000 + draw_integer(i, 27, 240000) END,
       draw_element(i, 28, ['android', 'ios', 'desktop', 'web', 'speaker', 'tv', 'car']), printf('9.%d.%d', draw_rank(i, 29, 12), draw_rank(i, 30, 30)),
       CASE WHEN draw_uniform(i, 31) < 0.8 THEN printf('music:%s:%08x', draw_element(i, 32, ['playlist', 'album', 'radio', 'artist']), hash_key(draw_rank(i, 33, 300000), 34)) END,
       draw_element(i, 35, ['track_done', 'forward_button', 'end_play', 'back_button', 'logout', 'error']), draw_uniform(i, 36) < 0.07,
       0.05 - 0.4 * ln(1 - draw_uniform(i, 37)), (500 + draw_integer(i, 38, 6000))::DECIMAL(10, 0) * 0.000001,
       CASE WHEN draw_uniform(i, 39) < 0.25 THEN draw_integer(i, 40, 400)::DECIMAL(8, 0) * 0.0001 END
FROM range(count_rows(12000000)) t(i);

INSERT INTO searches
SELECT i, 5000000000 + 13 * floor(count_rows(1000000) * pow(draw_uniform(i, 41), 3)), TIMESTAMP '2025-01-01' + to_seconds(i * 15552000 // count_rows(3000000)),
       printf('%s %s %s', CASE WHEN draw_uniform(i, 42) < 0.1 THEN upper(draw_word(i, 43)) ELSE draw_word(i, 43) END, draw_word(i, 44),
              left(draw_word(i, 45), draw_integer(i, 46, 7))),
       draw_rank(i, 47, 50) - 1, CASE WHEN draw_uniform(i, 48) < 0.6 THEN format_isrc(draw_rank(i, 49, count_rows(800000))) END
FROM range(count_rows(3000000)) t(i);

INSERT INTO invoices
SELECT printf('INV-%09d', i), 5000000000 + 13 * draw_integer(i, 50, count_rows(600000)), DATE '2024-07-01' + (i * 365 // count_rows(4000000))::INTEGER,
       draw_element(i, 51, ['USD', 'EUR', 'BRL', 'GBP', 'MXN', 'INR']), convert_cents(499 + 100 * draw_rank(i, 52, 15)),
       draw_integer(i, 53, 3000)::DECIMAL(10, 0) * 0.001, CASE WHEN draw_uniform(i, 54) < 0.15 THEN draw_rank(i, 55, 40)::DECIMAL(8, 0) * 0.1 END,
       draw_element(i, 56, ['paid', 'paid', 'paid', 'paid', 'failed', 'refunded'])
FROM range(count_rows(4000000)) t(i);
