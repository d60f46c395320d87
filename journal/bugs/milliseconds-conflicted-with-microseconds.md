# to_timestamp refused MS together with US

**Who found it.** An independent model-run comparison with PostgreSQL 15 at f0d47fe.

**How it showed.** `to_timestamp('02.020.001230', 'SS.MS.US')` failed with 22007. So did two values of `Q`, which PostgreSQL ignores.
`array_position` refused a NULL start for an empty array, `lpad` refused a large length with an empty fill, and `regexp_instr` accepted a
negative `end_option` if nothing matched.

**Cause.** `MS` and `US` set one field, and a field cannot have two values. The other checks preceded or followed the wrong early return.

**Fix.** They are two fields, whose sum must be below a second. The other checks have PostgreSQL's order.

**Test.** `function_results.slt`.
