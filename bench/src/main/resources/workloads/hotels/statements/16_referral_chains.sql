SELECT a.email, count(*) AS indirect_count FROM guests a JOIN guests b ON b.referrer_id = a.guest_id JOIN guests c ON c.referrer_id = b.guest_id GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
