SELECT p.specialty, count(*), percentile_cont(0.25) WITHIN GROUP (ORDER BY c.total_amount::float8) AS first_quartile,
       percentile_cont(0.75) WITHIN GROUP (ORDER BY c.total_amount::float8) AS third_quartile,
       percentile_disc(0.5) WITHIN GROUP (ORDER BY c.discharged_on - c.admitted_on) AS median_stay
FROM claims c JOIN providers p USING (provider_code) GROUP BY 1 ORDER BY 1;
