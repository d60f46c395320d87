SELECT left(regexp_replace(phone, '[^0-9]', '', 'g'), 3) AS prefix, count(*) FROM guests WHERE phone IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30;
