SELECT lower(email) AS address, count(*), min(guest_id), max(born_on) FROM guests GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 100;
