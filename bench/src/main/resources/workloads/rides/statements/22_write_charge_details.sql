CREATE TABLE charge_details AS
SELECT charge_id, trip_code, card_token, processor, charge_time, amount, rider_email, license_number, city, pickup_address, fare, stars
FROM charges JOIN trips USING (trip_code) JOIN zones ON zone_code = pickup_zone LEFT JOIN reviews USING (trip_code);
SELECT city, count(*), sum(charge_id), sum(amount - fare), sum(stars), sum(length(pickup_address)), max(rider_email), min(card_token)
FROM charge_details GROUP BY 1 ORDER BY 1;
