SELECT regexp_replace(referrer, '^https?://(?:www.)?([^/]+)/.*$', '1'), avg(length(referrer)), count(*), min(referrer) FROM requests WHERE referrer
<> '' GROUP BY 1 HAVING count(*) > 5000 ORDER BY 2 DESC, 1 LIMIT 20;
