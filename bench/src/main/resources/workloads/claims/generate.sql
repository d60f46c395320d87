-- Scale 1 has 12 million lines of 3 million claims over two years, and 4 million payments in random order.
CREATE MACRO format_member(k) AS printf('M%03d-%08d', draw_integer(k, 1, 1000), k);
CREATE MACRO format_provider(k) AS printf('NPI%07d', k * 37);
CREATE MACRO format_procedure(k) AS printf('%05d', 10000 + k * 17);
CREATE MACRO compute_admission(k) AS DATE '2023-01-01' + (k * 730 // count_rows(3000000))::INTEGER;
CREATE MACRO draw_fee_cents(k) AS 1500 + draw_rank(k, 2, 200000);

INSERT INTO members
SELECT format_member(i), printf('Surname%d, Name%d', draw_rank(i, 3, 60000), draw_rank(i, 4, 4000)),
       DATE '1935-01-01' + draw_integer(i, 5, 31000)::INTEGER, ['F', 'M'][1 + draw_integer(i, 6, 2)],
       printf('S%02d', draw_rank(i, 7, 50)), 0.2 + 4 * draw_uniform(i, 8) * draw_uniform(i, 9)
FROM range(1, count_rows(600000) + 1) t(i);

INSERT INTO providers
SELECT format_provider(i), printf('Specialty %02d', draw_rank(i, 10, 60)), draw_integer(i, 11, 6) > 0
FROM range(1, 40001) t(i);

INSERT INTO fee_schedules
SELECT format_procedure(i), DATE '2023-01-01' + (period * 14)::INTEGER, DATE '2023-01-01' + (period * 14 + 14)::INTEGER,
       convert_cents(draw_fee_cents(i) * (500 + period) // 500)
FROM range(1, 5001) t(i), range(54) p(period) ORDER BY 1, 2;

INSERT INTO claims
SELECT i, format_member(member), format_provider(draw_rank(i, 13, 40000)),
       draw_element(i, 14, ['professional', 'pharmacy', 'outpatient', 'inpatient', 'dental']),
       printf('%s%02d.%d', chr(65 + (diagnosis % 20)::INTEGER), diagnosis // 20 % 100, diagnosis // 2000),
       compute_admission(i), compute_admission(i) + (draw_rank(i, 16, 20) - 1)::INTEGER,
       compute_admission(i) + to_seconds(1728000 + draw_integer(i, 17, 2592000)),
       CASE outcome WHEN 0 THEN 'denied' WHEN 1 THEN 'pending' ELSE 'approved' END,
       CASE outcome WHEN 0 THEN draw_element(i, 19, ['not covered', 'duplicate', 'no authorization', 'filed late']) END,
       convert_cents(2000 + draw_rank(i, 20, 5000000)), convert_cents(draw_integer(i, 21, 5) * 2500),
       CASE WHEN draw_integer(i, 22, 3) = 0 THEN printf('Reviewed by adjuster %d: %s, case %d', draw_rank(i, 23, 900),
           draw_element(i, 24, ['no finding', 'records requested', 'Urgent appeal', 'possible fraud']), hash_key(i, 25)) END
FROM (SELECT i, 1 + floor(pow(draw_uniform(i, 12), 1.5) * count_rows(600000))::BIGINT AS member,
             draw_rank(i, 15, 19999) AS diagnosis, draw_integer(i, 18, 10) AS outcome
      FROM range(count_rows(3000000)) t(i));

INSERT INTO claim_lines
SELECT i, claim, format_procedure(code), CASE WHEN draw_integer(i, 28, 4) = 0 THEN draw_element(i, 29, ['25', '59', 'LT', 'RT']) END,
       compute_admission(claim) + draw_integer(i, 30, 3)::INTEGER, units,
       convert_cents(cents * units * (100 + draw_rank(i, 32, 300)) // 100),
       convert_cents(cents * units * (70 + draw_integer(i, 33, 45)) // 100), convert_cents(draw_integer(i, 34, 4) * 1000)
FROM (SELECT *, draw_fee_cents(code) AS cents
      FROM (SELECT i, greatest(0, i // 4 - draw_integer(i, 26, 8)) AS claim, draw_rank(i, 27, 5000) AS code,
                   draw_rank(i, 31, 9) AS units
            FROM range(count_rows(3000000) * 4) t(i)));

INSERT INTO payments
SELECT printf('PAY-%08X-%d', hash_key(i, 35), i), claim, compute_admission(claim) + (30 + draw_rank(i, 37, 200))::INTEGER,
       draw_element(i, 38, ['transfer', 'check', 'card']), convert_cents(1000 + draw_rank(i, 39, 2000000))
FROM (SELECT i, draw_integer(i, 36, count_rows(3000000)) AS claim FROM range(count_rows(4000000)) t(i));
