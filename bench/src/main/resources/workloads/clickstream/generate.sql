-- Scale 1 has 10 million page views in 2 million visits over 90 days.
CREATE MACRO format_visitor(k) AS printf('v-%08x-%d', hash_key(k, 1), k);
CREATE MACRO format_visit(k) AS printf('%08x-%08x-%x', hash_key(k, 2), hash_key(k, 3), k);
CREATE MACRO draw_visitor(k) AS CASE WHEN draw_integer(k, 4, 4) = 0 THEN draw_rank(k, 5, count_rows(500000))
                                     ELSE 1 + draw_integer(k, 5, count_rows(500000)) END;
CREATE MACRO draw_country(k) AS draw_element(k, 6, ['US', 'DE', 'IN', 'GB', 'BR', 'FR', 'JP', 'CA', 'ES', 'MX', 'PL', 'SE']);
CREATE MACRO compute_start(k) AS TIMESTAMP '2025-01-01' + to_seconds(k * 7776000 // count_rows(2000000));

INSERT INTO visitors
SELECT format_visitor(i), printf('User.%d@mail%d.example', hash_key(i, 7), draw_rank(i, 8, 3000)),
       DATE '2023-01-01' + draw_integer(i, 9, 730)::INTEGER, draw_element(i, 10, ['free', 'basic', 'team', 'enterprise']),
       draw_country(i), CASE WHEN draw_integer(i, 11, 5) > 0 THEN 1950 + draw_integer(i, 12, 56) END
FROM range(1, count_rows(500000) + 1) t(i);

INSERT INTO visits
SELECT format_visit(i), format_visitor(visitor), compute_start(i),
       draw_element(i, 13, ['search', 'direct', 'social', 'email', 'display', 'affiliate']),
       CASE WHEN draw_integer(i, 14, 3) = 0 THEN printf('campaign_%04d', draw_rank(i, 15, 2000)) END,
       ['control', 'treatment'][1 + draw_integer(visitor, 16, 2)], hash_key(i, 17),
       CASE WHEN draw_integer(i, 18, 8) = 0 THEN convert_cents(499 + draw_rank(i, 19, 90000)) END
FROM (SELECT i, draw_visitor(i) AS visitor FROM range(count_rows(2000000)) t(i));

INSERT INTO page_views
SELECT i, format_visit(visit), format_visitor(visitor), compute_start(visit) + to_milliseconds(draw_integer(i, 21, 2400000)),
       printf('https://shop.example/%s/item-%d%s',
              draw_element(page, 22, ['catalog', 'blog', 'help', 'offers', 'account', 'reviews', 'brands']), page,
              CASE WHEN draw_integer(i, 23, 10) = 0 THEN printf('?utm_source=s%d&page=2', draw_rank(i, 24, 50)) ELSE '' END),
       CASE WHEN draw_integer(i, 25, 5) < 2
            THEN printf('https://www.site%d.example/posts/%d', draw_rank(i, 26, 20000), draw_rank(i, 27, 500)) END,
       CASE WHEN draw_integer(i, 28, 8) = 0
            THEN printf('%s model %d', draw_element(i, 29, ['Cheap', 'best', 'used', 'RED', 'compare']), draw_rank(i, 30, 200000)) END,
       draw_element(i, 31, ['view', 'view', 'click', 'search', 'cart', 'checkout', 'purchase']),
       printf('Mozilla/5.0 (%s) Engine/537.36 Browser/%d.0',
              draw_element(visitor, 32, ['Windows NT 10.0', 'Android 14', 'iPhone OS 17', 'Macintosh', 'X11 Linux']),
              140 - draw_rank(visitor, 33, 60)),
       draw_element(visitor, 34, ['phone', 'desktop', 'tablet']), draw_country(visitor),
       CASE WHEN draw_integer(i, 35, 20) = 0 THEN draw_element(i, 36, [304, 404, 500, 503]) ELSE 200 END,
       40 + draw_integer(i, 37, 200) + draw_rank(i, 38, 8000), 500 + draw_rank(i, 39, 3000000),
       CASE WHEN draw_integer(i, 40, 10) > 0 THEN draw_uniform(i, 41) END, draw_integer(visit, 42, 25) = 0
FROM (SELECT *, draw_visitor(visit) AS visitor, draw_rank(i, 43, count_rows(1000000)) AS page
      FROM (SELECT i, greatest(0, i // 5 - draw_integer(i, 20, 40)) AS visit FROM range(count_rows(2000000) * 5) t(i)));

INSERT INTO networks
SELECT i * 65536, i * 65536 + 30000 + draw_integer(i, 44, 35536), printf('Provider %d', draw_rank(i, 45, 800))
FROM range(65536) t(i);
