SELECT count(*), min(member_number)
FROM (SELECT member_number, provider_code FROM claims WHERE admitted_on < DATE '2024-01-01'
      EXCEPT
      SELECT member_number, provider_code FROM claims WHERE admitted_on >= DATE '2024-01-01') t;
