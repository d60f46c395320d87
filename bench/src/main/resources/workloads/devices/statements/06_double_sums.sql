SELECT firmware, sum(temperature), avg(voltage), sum(temperature * voltage) FROM readings GROUP BY 1 ORDER BY 1;
