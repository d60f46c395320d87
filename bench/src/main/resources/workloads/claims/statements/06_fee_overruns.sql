SELECT date_trunc('month', l.service_date)::date AS service_month, count(*), sum(l.allowed - f.fee * l.units) AS excess
FROM claim_lines l
JOIN fee_schedules f ON f.procedure_code = l.procedure_code AND l.service_date >= f.valid_from AND l.service_date < f.valid_until
WHERE l.allowed > f.fee * l.units AND l.service_date >= DATE '2024-07-01' GROUP BY 1 ORDER BY 1;
