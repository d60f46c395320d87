SELECT decile, count(*), sum(spending), min(spending)
FROM (SELECT sum(total_amount) AS spending, ntile(10) OVER (ORDER BY sum(total_amount) DESC) AS decile
      FROM claims GROUP BY member_number) t
GROUP BY 1 ORDER BY 1;
