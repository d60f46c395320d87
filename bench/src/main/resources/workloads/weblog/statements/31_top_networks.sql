SELECT client_ip, client_ip / 256, client_ip / 65536, count(*) FROM requests GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1 LIMIT 20;
