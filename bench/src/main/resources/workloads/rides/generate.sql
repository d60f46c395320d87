-- Scale 1 has 10 million trips over 180 days, 6 million card charges in random order and 2.5 million reviews.
CREATE MACRO format_trip(k) AS printf('%08x-%07x', hash_key(k, 1), k);
CREATE MACRO format_zone(k) AS printf('C%02d/Z%04d', k % 40, k);
CREATE MACRO format_license(k) AS printf('DL-%07d', k * 53);
CREATE MACRO format_email(k) AS printf('rider.%d@mail%d.example', k, draw_rank(k, 2, 300));
CREATE MACRO compute_request_time(k) AS TIMESTAMP '2024-01-01' + to_seconds(k * 15552000 // count_rows(10000000));
CREATE MACRO draw_distance(k) AS 0.5 + 40 * draw_uniform(k, 3) * draw_uniform(k, 4);
CREATE MACRO draw_fare_cents(k) AS 250 + floor(140 * draw_distance(k))::BIGINT + draw_integer(k, 5, 600);

INSERT INTO zones
SELECT format_zone(i), printf('City %02d', i % 40), draw_element(i, 6, ['residential', 'business', 'nightlife', 'station', 'airport'])
FROM range(1, 4001) t(i);

INSERT INTO drivers
SELECT format_license(i), printf('Model %d', draw_rank(i, 7, 120)),
       CASE WHEN draw_uniform(i, 8) < 0.4 THEN printf('Fleet %d', draw_rank(i, 9, 800)) END,
       DATE '2016-01-01' + draw_integer(i, 10, 2900)::INTEGER
FROM range(1, count_rows(120000) + 1) t(i);

INSERT INTO riders
SELECT format_email(i), DATE '2019-01-01' + draw_integer(i, 11, 1800)::INTEGER, draw_element(i, 12, ['basic', 'silver', 'gold', 'corporate'])
FROM range(1, count_rows(1500000) + 1) t(i);

INSERT INTO trips
SELECT format_trip(i), format_email(1 + floor(count_rows(1500000) * pow(draw_uniform(i, 13), 3))::BIGINT),
       format_license(1 + floor(count_rows(120000) * pow(draw_uniform(i, 14), 1.5))::BIGINT),
       format_zone(draw_rank(i, 15, 4000)), format_zone(draw_rank(i, 16, 4000)), compute_request_time(i), compute_request_time(i)::DATE,
       30 + draw_rank(i, 17, 1500), 120 + floor(draw_distance(i) * 95) + draw_integer(i, 18, 900), draw_distance(i),
       48 + draw_uniform(i, 19) + draw_uniform(i, 20), 9 + draw_uniform(i, 21) + draw_uniform(i, 22),
       draw_element(i, 23, ['economy', 'comfort', 'van', 'premium', 'accessible']),
       CASE WHEN draw_uniform(i, 24) < 0.9 THEN 'completed' ELSE draw_element(i, 25, ['rider_cancelled', 'driver_cancelled', 'no_show']) END,
       draw_rank(i, 26, 6), convert_cents(95 + 5 * draw_rank(i, 27, 40)), convert_cents(draw_fare_cents(i)),
       CASE WHEN draw_uniform(i, 28) < 0.35 THEN convert_cents(50 * draw_rank(i, 29, 30)) END,
       CASE WHEN draw_uniform(i, 30) < 0.12 THEN printf('SAVE%d', draw_rank(i, 31, 2000)) END,
       printf('%s/%d.%d', draw_element(i, 32, ['android', 'ios', 'web']), 10 - draw_rank(i, 33, 5), draw_integer(i, 34, 20)),
       draw_uniform(i, 35) < 0.15,
       printf('%d %s %s, district %d', draw_rank(i, 36, 400),
              draw_element(i, 37, ['Market', 'Church', 'Harbor', 'University', 'Mill', 'Hospital', 'Castle', 'Orchard']),
              draw_element(i, 38, ['Street', 'Road', 'Avenue', 'Square']), draw_rank(i, 15, 4000))
FROM range(count_rows(10000000)) t(i);

INSERT INTO charges
SELECT i, format_trip(trip), printf('tok_%08x', hash_key(draw_integer(i, 40, count_rows(2000000)), 41)),
       draw_element(i, 42, ['northpay', 'cardlink', 'quickbank', 'wallet']),
       compute_request_time(trip) + to_seconds(600 + draw_rank(i, 43, 400000)),
       convert_cents(draw_fare_cents(trip) + CASE WHEN draw_uniform(i, 44) < 0.03 THEN draw_rank(i, 45, 3000) ELSE 0 END),
       CASE WHEN draw_uniform(i, 46) < 0.06 THEN draw_element(i, 47, ['insufficient_funds', 'expired_card', 'suspected_fraud']) END
FROM (SELECT i, draw_integer(i, 39, count_rows(10000000)) AS trip FROM range(count_rows(6000000)) t(i));

INSERT INTO reviews
SELECT format_trip(i * 4 + draw_integer(i, 48, 4)), 6 - draw_rank(i, 49, 5),
       CASE WHEN draw_uniform(i, 50) < 0.7 THEN printf('%s, and %s. I waited %d minutes.',
         draw_element(i, 51, ['Friendly driver', 'Smooth ride', 'Late pickup', 'The driver took a detour', 'Unsafe driving']),
         draw_element(i, 52, ['the car was clean', 'the price was fair', 'the music was loud', 'the seats were dirty', 'we arrived late']),
         draw_rank(i, 53, 40)) END
FROM range(count_rows(2500000)) t(i);
