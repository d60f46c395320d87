CREATE TABLE driver_payouts AS
SELECT license_number, date_trunc('week', request_time)::DATE AS week_start, count(*) AS trip_count,
       sum(fare + coalesce(tip, 0))::NUMERIC(14, 2) AS payout, sum(distance_km) AS distance_km, max(request_time) AS last_request_time
FROM trips WHERE outcome = 'completed' GROUP BY 1, 2;
SELECT count(*), sum(trip_count), sum(payout), sum(distance_km), min(last_request_time), count(DISTINCT license_number) FROM driver_payouts;
