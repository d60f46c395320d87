-- Scale 1 has 10 million readings over a year, and 2 million reports. The device and site frequencies are skewed.
INSERT INTO devices
SELECT i, printf('SN-2024-%08x', hash_key(i, 1)), printf('Sensor model %03d', draw_rank(i, 2, 100)),
       draw_element(i, 3, ['north', 'south', 'east', 'west', 'offshore'])
FROM range(1, count_rows(400000) + 1) t(i);

INSERT INTO readings
SELECT i, 1 + floor(count_rows(400000) * pow(draw_uniform(i, 4), 2)), CASE WHEN draw_uniform(i, 5) < 0.9 THEN draw_rank(i, 6, 5000) END,
       draw_rank(i, 7, 200), printf('fw-%d.%d', draw_rank(i, 8, 6), draw_integer(i, 9, 12)),
       TIMESTAMP '2024-01-01' + to_seconds(i * 31536000 // count_rows(10000000)),
       TIMESTAMP '2021-01-01' + to_seconds(draw_integer(i, 10, 94608000)),
       120 * draw_uniform(i, 11) * draw_uniform(i, 12) - 15, 3 + draw_uniform(i, 11) + draw_uniform(i, 13), draw_rank(i, 14, 30000),
       convert_cents(draw_integer(i, 15, 5000000)), convert_cents(5 + draw_rank(i, 16, 400))
FROM range(count_rows(10000000)) t(i);

INSERT INTO reports
SELECT i, draw_rank(i, 17, 200),
       printf('{"sequence":%d,"status":"%s","battery":{"level":%d,"charging":%s},"radio":{"rssi":-%d,"band":"%s","cells":[%d,%d,%d]},"position":{"lat":%.5f,"lon":%.5f},"note":"%s"}',
              i, draw_element(i, 18, ['ok', 'degraded', 'offline', 'rebooting']), draw_integer(i, 19, 101), draw_element(i, 20, ['false', 'true']),
              40 + draw_integer(i, 21, 70), draw_element(i, 22, ['lte', 'nb-iot', 'lora']), draw_integer(i, 23, 9000), draw_integer(i, 24, 9000),
              draw_integer(i, 25, 9000), 47 + 8 * draw_uniform(i, 26), 6 + 9 * draw_uniform(i, 27),
              draw_element(i, 28, ['scheduled report', 'threshold crossed', 'Zähler geprüft', 'manual \"ping\" request'])),
       printf('10.%d.%d.%d %s https://%s%d.example.com/v%d/devices/%d/%s %d in %dms from agent/%d.%d',
              draw_integer(i, 29, 256), draw_integer(i, 30, 256), draw_integer(i, 31, 256), draw_element(i, 32, ['POST', 'GET', 'PUT']),
              draw_element(i, 33, ['api', 'www.edge', 'ingest']), draw_rank(i, 34, 50), draw_rank(i, 35, 3), draw_integer(i, 36, 400000),
              draw_element(i, 37, ['report', 'config', 'firmware', 'Timeout', 'reset']), draw_element(i, 38, [200, 204, 404, 500, 503]),
              draw_rank(i, 39, 20000), draw_rank(i, 40, 6), draw_integer(i, 41, 12))
FROM range(count_rows(2000000)) t(i);
