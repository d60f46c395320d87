-- The Nexmark queries, except q12, whose windows of processing time are no function of the events.

-- name: q0
SELECT auction_id, bidder_id, price, event_time, extra FROM bid;

-- name: q1
SELECT auction_id, bidder_id, price * 0.908 AS price_eur, event_time, extra FROM bid;

-- name: q2
SELECT auction_id, price FROM bid WHERE auction_id % 123 = 0;

-- name: q3
SELECT full_name, city, state, auction_id
FROM auction JOIN person ON person_id = seller_id
WHERE category = 10 AND state IN ('CA', 'ID', 'OR');

-- name: q4
WITH closing AS (
  SELECT auction_id, category, max(price) AS closing_price
  FROM auction a JOIN bid b USING (auction_id)
  WHERE b.event_time >= a.event_time AND b.event_time <= a.expires_at GROUP BY 1, 2)
SELECT category, avg(closing_price) AS average_price FROM closing GROUP BY 1;

-- name: q5
SELECT auction_id, bid_count FROM (
  SELECT auction_id, count(*) AS bid_count, rank() OVER (PARTITION BY window_start ORDER BY count(*) DESC) AS count_rank
  FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
  GROUP BY window_start, auction_id) ranked
WHERE count_rank = 1;

-- name: q6
WITH winner AS (
  SELECT DISTINCT ON (auction_id) seller_id, price, b.event_time
  FROM auction a JOIN bid b USING (auction_id)
  WHERE b.event_time >= a.event_time AND b.event_time <= a.expires_at ORDER BY auction_id, price DESC, b.event_time)
SELECT seller_id, avg(price) OVER (PARTITION BY seller_id ORDER BY event_time ROWS 10 PRECEDING) AS average_price FROM winner;

-- name: q7
WITH highest AS (
  SELECT window_start, window_end, max(price) AS price
  FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND)) GROUP BY 1, 2)
SELECT auction_id, price, bidder_id, event_time, extra
FROM bid JOIN highest USING (price) WHERE event_time BETWEEN window_start AND window_end;

-- name: q8
SELECT DISTINCT p.person_id, p.full_name, p.window_start
FROM TABLE(TUMBLE(TABLE person, DESCRIPTOR(event_time), INTERVAL '10' SECOND)) p
JOIN TABLE(TUMBLE(TABLE auction, DESCRIPTOR(event_time), INTERVAL '10' SECOND)) a
  ON a.seller_id = p.person_id AND a.window_start = p.window_start;

-- name: q9
SELECT DISTINCT ON (auction_id) auction_id, item_name, seller_id, category, bidder_id, price, b.event_time
FROM auction a JOIN bid b USING (auction_id)
WHERE b.event_time >= a.event_time AND b.event_time <= a.expires_at ORDER BY auction_id, price DESC, b.event_time;

-- name: q10
SELECT auction_id, bidder_id, price, event_time, extra,
  to_char(event_time, 'YYYY-MM-DD') AS bid_day, to_char(event_time, 'HH24:MI') AS bid_minute
FROM bid;

-- name: q11
SELECT bidder_id, count(*) AS bid_count, window_start, window_end
FROM TABLE(SESSION(TABLE bid PARTITION BY bidder_id, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY bidder_id, window_start, window_end;

-- name: q13
SELECT auction_id, bidder_id, price, event_time, lookup_value FROM bid JOIN side_input ON lookup_key = auction_id % 10000;

-- name: q14
SELECT auction_id, bidder_id, price * 0.908 AS price_eur,
  CASE WHEN extract(hour FROM event_time) BETWEEN 8 AND 18 THEN 'day'
       WHEN extract(hour FROM event_time) IN (7, 19) THEN 'other' ELSE 'night' END AS day_period,
  event_time, extra, length(extra) - length(replace(extra, 'c', '')) AS letter_c_count
FROM bid WHERE price * 0.908 > 1000000 AND price * 0.908 < 50000000;

-- name: q15
SELECT to_char(event_time, 'YYYY-MM-DD') AS bid_day,
  count(*) AS bid_count,
  count(*) FILTER (WHERE tier = 1) AS low_bid_count,
  count(*) FILTER (WHERE tier = 2) AS middle_bid_count,
  count(*) FILTER (WHERE tier = 3) AS high_bid_count,
  count(DISTINCT bidder_id) AS bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE tier = 1) AS low_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE tier = 2) AS middle_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE tier = 3) AS high_bidder_count,
  count(DISTINCT auction_id) AS auction_count,
  count(DISTINCT auction_id) FILTER (WHERE tier = 1) AS low_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE tier = 2) AS middle_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE tier = 3) AS high_auction_count
FROM (SELECT *, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM bid) tiered
GROUP BY 1;

-- name: q16
SELECT channel, to_char(event_time, 'YYYY-MM-DD') AS bid_day, max(to_char(event_time, 'HH24:MI')) AS last_minute,
  count(*) AS bid_count,
  count(*) FILTER (WHERE tier = 1) AS low_bid_count,
  count(*) FILTER (WHERE tier = 2) AS middle_bid_count,
  count(*) FILTER (WHERE tier = 3) AS high_bid_count,
  count(DISTINCT bidder_id) AS bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE tier = 1) AS low_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE tier = 2) AS middle_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE tier = 3) AS high_bidder_count,
  count(DISTINCT auction_id) AS auction_count,
  count(DISTINCT auction_id) FILTER (WHERE tier = 1) AS low_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE tier = 2) AS middle_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE tier = 3) AS high_auction_count
FROM (SELECT *, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM bid) tiered
GROUP BY 1, 2;

-- name: q17
SELECT auction_id, to_char(event_time, 'YYYY-MM-DD') AS bid_day, count(*) AS bid_count,
  count(*) FILTER (WHERE tier = 1) AS low_bid_count, count(*) FILTER (WHERE tier = 2) AS middle_bid_count,
  count(*) FILTER (WHERE tier = 3) AS high_bid_count,
  min(price) AS minimum_price, max(price) AS maximum_price, avg(price) AS average_price, sum(price) AS total_price
FROM (SELECT *, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM bid) tiered
GROUP BY 1, 2;

-- name: q18
SELECT DISTINCT ON (bidder_id, auction_id) auction_id, bidder_id, price, channel, url, event_time, extra
FROM bid ORDER BY bidder_id, auction_id, event_time DESC;

-- name: q19
SELECT auction_id, bidder_id, price, price_rank FROM (
  SELECT *, row_number() OVER (PARTITION BY auction_id ORDER BY price DESC, event_time) AS price_rank FROM bid) ranked
WHERE price_rank < 11;

-- name: q20
SELECT auction_id, bidder_id, price, channel, b.event_time, item_name, seller_id, expires_at
FROM bid b JOIN auction a USING (auction_id) WHERE category = 10;

-- name: q21
SELECT * FROM (
  SELECT auction_id, bidder_id, price, channel,
    coalesce((array_position(ARRAY['apple', 'google', 'facebook', 'baidu'], lower(channel)) - 1)::text,
      substring(url FROM '(?:^|&)channel_id=([^&]*)')) AS channel_id
  FROM bid) mapped
WHERE channel_id IS NOT NULL;

-- name: q22
SELECT auction_id, bidder_id, price, channel,
  split_part(url, '/', 4) AS directory_1, split_part(url, '/', 5) AS directory_2, split_part(url, '/', 6) AS directory_3
FROM bid;
