# The PostgreSQL catalog quoted other rows, and differed from INSERT

An independent tester found these before the catalog was released.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A role with only `INSERT` read a stored row in the error of an exclusion constraint | The driver's message includes the detail, which PostgreSQL checks against the catalog's account | The driver omits the detail |
| `ip = '10.0.0.1'` found no row | The cast of `inet` to text appends `/32` | A type that Crossdock lacks is read by its output function |
| A row bypassed an `INSERT` rule; a `GENERATED ALWAYS` column took a given value | The write is a `COPY` | Both are refused |

`ForeignPostgresTest` has a test for each. The tests were written from the tester's reproductions, and were not run on the earlier code.
