SELECT site_id, sum(energy / tariff)::double precision, sum(energy * tariff) FROM readings GROUP BY 1 ORDER BY 1;
