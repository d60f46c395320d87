-- queries.sql in Flink's dialect, except q6: Flink has no bounded frame over a revised input.
-- A query that revises its rows names the key of its upserts.

-- name: q0
SELECT auction_id, bidder_id, price, event_time, extra FROM extra_bid;

-- name: q1
SELECT auction_id, bidder_id, price * 0.908 AS price_eur, event_time, extra FROM extra_bid;

-- name: q2
SELECT auction_id, price FROM untimed_bid WHERE auction_id % 123 = 0;

-- name: q3
SELECT full_name, city, `state`, auction_id
FROM auction JOIN person ON person_id = seller_id
WHERE category = 10 AND `state` IN ('CA', 'ID', 'OR');

-- name: q4
-- key: category
SELECT category, avg(closing_price) AS average_price FROM (
  SELECT category, max(price) AS closing_price
  FROM exact_auction a JOIN exact_bid b ON a.auction_id = b.auction_id
  WHERE b.event_time BETWEEN a.event_time AND a.expires_at
  GROUP BY a.auction_id, category)
GROUP BY category;

-- name: q5
WITH counts AS (
  SELECT window_start, window_end, auction_id, count(*) AS bid_count
  FROM TABLE(HOP(TABLE narrow_bid, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, auction_id)
SELECT auction_id, bid_count FROM counts c
JOIN (SELECT window_start, window_end, max(bid_count) AS highest FROM counts GROUP BY window_start, window_end) m
  ON c.window_start = m.window_start AND c.window_end = m.window_end AND bid_count >= highest;

-- name: q7
WITH highest AS (
  SELECT window_start, window_end, max(price) AS highest_price
  FROM TABLE(TUMBLE(TABLE extra_bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND)) GROUP BY window_start, window_end)
SELECT auction_id, price, bidder_id, event_time, extra
FROM extra_bid JOIN highest ON price = highest_price WHERE event_time BETWEEN window_start AND window_end;

-- name: q8
SELECT person_id, full_name, p.window_start
FROM (SELECT person_id, full_name, window_start, window_end FROM TABLE(TUMBLE(TABLE person, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
  GROUP BY person_id, full_name, window_start, window_end) p
JOIN (SELECT seller_id, window_start, window_end FROM TABLE(TUMBLE(TABLE auction, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
  GROUP BY seller_id, window_start, window_end) a
  ON seller_id = person_id AND a.window_start = p.window_start AND a.window_end = p.window_end;

-- name: q9
-- key: auction_id
SELECT auction_id, item_name, seller_id, category, bidder_id, price, event_time FROM (
  SELECT a.auction_id, item_name, seller_id, category, bidder_id, price, b.event_time,
    row_number() OVER (PARTITION BY a.auction_id ORDER BY price DESC, b.event_time) AS price_rank
  FROM exact_auction a JOIN exact_bid b ON a.auction_id = b.auction_id
  WHERE b.event_time BETWEEN a.event_time AND a.expires_at)
WHERE price_rank = 1;

-- name: q10
SELECT auction_id, bidder_id, price, event_time, extra,
  DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day, DATE_FORMAT(event_time, 'HH:mm') AS bid_minute
FROM extra_bid;

-- name: q11
SELECT bidder_id, count(*) AS bid_count, window_start, window_end
FROM TABLE(SESSION(TABLE narrow_bid PARTITION BY bidder_id, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY bidder_id, window_start, window_end;

-- name: q13
SELECT auction_id, bidder_id, price, event_time, find_side_input(auction_id % 10000) AS lookup_value FROM narrow_bid;

-- name: q14
SELECT auction_id, bidder_id, price * 0.908 AS price_eur,
  CASE WHEN extract(hour FROM event_time) BETWEEN 8 AND 18 THEN 'day'
       WHEN extract(hour FROM event_time) IN (7, 19) THEN 'other' ELSE 'night' END AS day_period,
  event_time, extra, char_length(extra) - char_length(replace(extra, 'c', '')) AS letter_c_count
FROM extra_bid WHERE price * 0.908 > 1000000 AND price * 0.908 < 50000000;

-- name: q15
-- key: bid_day
SELECT DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day,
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
FROM (SELECT *, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM narrow_bid) tiered
GROUP BY DATE_FORMAT(event_time, 'yyyy-MM-dd');

-- name: q16
-- key: channel, bid_day
SELECT channel, DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day, max(DATE_FORMAT(event_time, 'HH:mm')) AS last_minute,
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
FROM (SELECT *, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM channel_bid) tiered
GROUP BY channel, DATE_FORMAT(event_time, 'yyyy-MM-dd');

-- name: q17
-- key: auction_id, bid_day
SELECT auction_id, DATE_FORMAT(event_time, 'yyyy-MM-dd') AS bid_day, count(*) AS bid_count,
  count(*) FILTER (WHERE tier = 1) AS low_bid_count, count(*) FILTER (WHERE tier = 2) AS middle_bid_count,
  count(*) FILTER (WHERE tier = 3) AS high_bid_count,
  min(price) AS minimum_price, max(price) AS maximum_price, avg(price) AS average_price, sum(price) AS total_price
FROM (SELECT *, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM narrow_bid) tiered
GROUP BY auction_id, DATE_FORMAT(event_time, 'yyyy-MM-dd');

-- name: q18
-- key: bidder_id, auction_id
SELECT auction_id, bidder_id, price, channel, url, event_time, extra FROM (
  SELECT *, row_number() OVER (PARTITION BY bidder_id, auction_id ORDER BY event_time DESC) AS time_rank FROM bid)
WHERE time_rank = 1;

-- name: q19
-- key: auction_id, price_rank
SELECT auction_id, bidder_id, price, price_rank FROM (
  SELECT *, row_number() OVER (PARTITION BY auction_id ORDER BY price DESC, event_time) AS price_rank FROM narrow_bid) ranked
WHERE price_rank <= 10;

-- name: q20
SELECT a.auction_id, bidder_id, price, channel, b.event_time, item_name, seller_id, expires_at
FROM channel_bid b JOIN auction a ON a.auction_id = b.auction_id WHERE category = 10;

-- name: q21
SELECT * FROM (
  SELECT auction_id, bidder_id, price, channel,
    CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
      ELSE regexp_extract(url, '(?:^|&)channel_id=([^&]*)', 1) END AS channel_id
  FROM url_bid)
WHERE channel_id IS NOT NULL;

-- name: q22
SELECT auction_id, bidder_id, price, channel,
  split_index(url, '/', 3) AS directory_1, split_index(url, '/', 4) AS directory_2, split_index(url, '/', 5) AS directory_3
FROM url_bid;
