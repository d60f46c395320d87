SELECT sum(position % 1000 * site_id) FROM (SELECT site_id, rank() OVER (ORDER BY energy DESC) AS position FROM readings) ranked;
