SELECT c.claim_type, p.method, avg(p.paid_on - c.received_at::date) AS mean_delay, var_samp(p.amount) AS amount_variance,
       covar_pop(p.amount, p.paid_on - c.discharged_on) AS covariance, max(p.payment_reference)
FROM payments p JOIN claims c USING (claim_id) GROUP BY 1, 2 ORDER BY 1, 2;
