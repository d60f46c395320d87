SELECT listener_id, invoice_date, count(*), min(invoice_number), max(invoice_number), sum(amount)
FROM invoices WHERE status = 'paid' GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 6 DESC, 1, 2 LIMIT 200;
