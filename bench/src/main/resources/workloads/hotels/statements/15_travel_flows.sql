SELECT g.home_country, c.country_code, count(*), sum(b.check_out - b.check_in), avg(extract(year FROM b.check_in) - extract(year FROM g.born_on)) AS mean_age
FROM bookings b JOIN guests g USING (guest_id) JOIN hotels h USING (hotel_id) JOIN cities c USING (city_id)
WHERE g.home_country <> c.country_code GROUP BY CUBE (g.home_country, c.country_code) ORDER BY 1 NULLS FIRST, 2 NULLS FIRST;
