# Statements that PostgreSQL rejects succeeded

**Who found it.** A comparison of 379 model-written invalid statements with PostgreSQL 15, at 6882ecd.

**How it showed.** `to_timestamp('2024-03-01 10:05', 'YYYY-MM-DD HH24:MM')` returned a day in May. `percentile_cont` accepted an ungrouped column as its fraction.
`char(0)`, `float(54)`, an `end_option` of 2 in `regexp_instr` and a NULL start in `array_position` were accepted too.

**Cause.** The checks were missing, and the random comparisons skipped each statement that PostgreSQL rejected.

**Fix.** Each fails with PostgreSQL's SQLSTATE. Stored plans keep the lenient `regexp_instr` and `array_position`, but not the wrong dates.
The other accepted statements have one evident meaning, and the manual lists them as extensions.

**Test.** `FunctionDifferentialTest.rejectsWhatPostgresRejects`. `RandomQueryDifferentialTest` now compares errors too.
