SELECT date_trunc('month', invoice_date)::date AS invoice_month, currency, sum(amount - coalesce(discount, 0) + tax) AS gross, avg(tax / amount) AS tax_rate,
       sum(CASE WHEN status = 'refunded' THEN -amount ELSE 0 END) AS refunds
FROM invoices WHERE status <> 'failed' GROUP BY 1, 2 ORDER BY 1, 2;
