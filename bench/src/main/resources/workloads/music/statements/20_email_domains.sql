SELECT lower(substring(email FROM position('@' IN email) + 1)) AS email_domain,
       CASE WHEN birth_year IS NULL THEN 'unknown' WHEN birth_year > 2000 THEN 'under 25' WHEN birth_year > 1985 THEN '25-39' ELSE '40+' END AS age_group, count(*)
FROM listeners GROUP BY 1, 2 ORDER BY 1, 2;
