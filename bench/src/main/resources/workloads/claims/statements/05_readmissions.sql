SELECT left(a.diagnosis_code, 1) AS chapter, count(*) AS stays,
       count(*) FILTER (WHERE EXISTS (
           SELECT 1 FROM claims b
           WHERE b.member_number = a.member_number AND b.admitted_on > a.discharged_on
             AND b.admitted_on <= a.discharged_on + 30)) AS readmissions
FROM claims a WHERE a.claim_type = 'inpatient' GROUP BY 1 ORDER BY 1;
