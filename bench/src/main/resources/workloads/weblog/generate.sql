-- Scale 1 has 8 million requests of one month, ordered by site and time.
CREATE MACRO draw_word(k, salt) AS draw_element(k, salt, ['купить', 'погода', 'новости', 'фильм', 'онлайн', 'москва', 'цена', 'отзывы', 'рецепт', 'карта',
  'online', 'скачать', 'авто', 'работа', 'квартира', 'игры', 'Market', 'смотреть', 'билеты', 'расписание', 'Search', 'телефон']);
CREATE MACRO draw_id(k, salt) AS hash_key(k, salt) * 2147483647 + hash_key(k, salt + 1);
CREATE MACRO format_url(k, salt) AS printf('http%s://%sshop%d.example.%s/%s/%d?session=%x%s', draw_element(k, salt, ['', 's']), draw_element(k, salt + 1, ['', 'www.']),
  draw_rank(k, salt + 2, 3000), draw_element(k, salt + 3, ['ru', 'com', 'org']),
  draw_element(k, salt + 4, ['catalog/item', 'news/archive', 'forum/topic', 'search/results', 'video/watch', 'account/orders', 'maps/route']), k, hash_key(k, salt + 5),
  CASE WHEN draw_uniform(k, salt + 6) < 0.09 THEN '&q=' || draw_word(k, salt + 7) WHEN draw_uniform(k, salt + 6) > 0.999 THEN '&from=partner' ELSE '' END);

INSERT INTO requests
SELECT draw_id(i, 1), request_time, request_time::DATE, site_id, draw_id(visitor, 3), hash_key(visitor + draw_rank(i, 5, 3), 6) - 2147483648,
       draw_rank(visitor, 7, 6000), draw_rank(visitor, 8, 90), draw_rank(visitor, 9, 70), CASE WHEN draw_uniform(i, 10) < 0.01 THEN draw_rank(i, 11, 18) ELSE 0 END,
       CASE WHEN phrase > 0 THEN draw_rank(i, 12, 40) ELSE 0 END, draw_rank(i, 13, 9) - 2, 320 + 16 * draw_rank(visitor, 14, 140), 240 + 8 * draw_rank(visitor, 15, 150),
       draw_uniform(i, 16) < 0.07, draw_uniform(i, 17) < 0.01, draw_rank(i, 18, 30000),
       CASE WHEN draw_uniform(visitor, 19) < 0.06 THEN 'Phone ' || draw_rank(visitor, 20, 160) ELSE '' END,
       CASE WHEN phrase > 0 THEN printf('%s %s %s %d', draw_word(phrase, 21), draw_word(phrase, 22), draw_word(phrase, 23), phrase % 5000) ELSE '' END,
       format_url(page, 24), CASE WHEN draw_uniform(i, 32) < 0.8 THEN format_url(draw_rank(i, 33, 1000000000), 34) ELSE '' END,
       printf('%s %s %s — %s %s №%d', draw_word(page // 2, 42), draw_word(page // 2, 43), draw_word(page // 2, 44), draw_word(page // 2, 45), draw_word(page // 2, 46), page // 2),
       draw_id(page, 47)
FROM (SELECT i, TIMESTAMP '2025-03-01' + to_seconds(draw_integer(i, 49, 2678400)) AS request_time, draw_rank(i, 50, 4000) AS site_id,
             floor(count_rows(2000000) * pow(draw_uniform(i, 51), 2))::BIGINT AS visitor, draw_rank(i, 52, 200000000) AS page,
             CASE WHEN draw_uniform(i, 53) < 0.14 THEN draw_rank(i, 54, 1000000000) ELSE 0 END AS phrase
      FROM range(count_rows(8000000)) t(i))
ORDER BY site_id, request_time, i;
