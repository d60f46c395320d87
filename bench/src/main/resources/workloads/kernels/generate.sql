-- Scale 1 has 4 million rows.
CREATE MACRO drop_some(k, salt, v) AS CASE WHEN draw_uniform(k, salt) >= 0.3 THEN v END;
CREATE MACRO draw_latin(k, salt) AS draw_element(k, salt, ['order', 'Parcel', 'route', 'depot', 'Invoice', 'truck', 'pallet', 'customs', 'driver', 'ferry']);
CREATE MACRO draw_cyrillic(k, salt) AS draw_element(k, salt, ['заказ', 'Посылка', 'маршрут', 'склад', 'Счёт', 'фура', 'поддон', 'таможня', 'водитель', 'паром']);

INSERT INTO labels
SELECT i, printf('label-%08x', hash_key(i, 1)), printf('%s %s of group %d', draw_latin(i, 2), draw_latin(i, 3), i), draw_latin(i, 4)
FROM range(1000000) t(i);

INSERT INTO samples
SELECT i, 1 + draw_integer(i, 1, 150), drop_some(i, 2, 1 + draw_integer(i, 3, 150)),
       1 + draw_integer(i, 4, 40000), drop_some(i, 5, 1 + draw_integer(i, 6, 40000)),
       1 + draw_integer(i, 7, 2000000000), drop_some(i, 8, 1 + draw_integer(i, 9, 2000000000)),
       1 + draw_integer(i, 10, 4000) / 8, 0.5 + 100 * draw_uniform(i, 11), drop_some(i, 12, 0.5 + 100 * draw_uniform(i, 13)),
       convert_cents(1 + draw_integer(i, 14, 9000000)), drop_some(i, 15, convert_cents(1 + draw_integer(i, 16, 9000000))),
       convert_cents(1 + draw_integer(i, 17, 2000000000)), draw_uniform(i, 18) < 0.4,
       DATE '2021-01-01' + draw_integer(i, 19, 1500)::INTEGER, TIMESTAMP '2021-01-01' + to_seconds(draw_integer(i, 20, 130000000)),
       drop_some(i, 21, TIMESTAMP '2021-01-01' + to_seconds(draw_integer(i, 22, 130000000))),
       printf('%s %s/%d %s', draw_latin(i, 23), draw_latin(i, 24), draw_integer(i, 25, 100000), draw_latin(i, 26)),
       drop_some(i, 27, printf('%s %s/%d %s', draw_latin(i, 28), draw_latin(i, 29), draw_integer(i, 30, 100000), draw_latin(i, 31))),
       printf('%s %s/%d %s', draw_cyrillic(i, 32), draw_cyrillic(i, 33), draw_integer(i, 34, 100000), draw_cyrillic(i, 35)),
       printf('%s depot/%d', draw_latin(draw_rank(i, 36, 200), 37), draw_rank(i, 36, 200)),
       draw_integer(i, 38, 100000000)::VARCHAR, (TIMESTAMP '2021-01-01' + to_seconds(draw_integer(i, 39, 130000000)))::VARCHAR,
       draw_integer(i, 40, 10), draw_integer(i, 41, 10000), draw_integer(i, 42, 1000000)
FROM range(count_rows(4000000)) t(i);
