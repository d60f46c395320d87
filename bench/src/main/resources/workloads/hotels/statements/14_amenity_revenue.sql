SELECT amenity, count(*), sum(b.total) FROM (SELECT hotel_id, unnest(string_to_array(amenities, ',')) AS amenity FROM hotels) a JOIN bookings b USING (hotel_id) GROUP BY 1 ORDER BY 1;
