# The check for overlapping sinks equated different values

**Who found it.** A model-run review found `j ->> '1' = 'a'` beside `j ->> 1 IS NULL`. The search for the same mistake found the other cases, and an independent model-run test of clients also found a cast of text.

**How it showed.** Two sinks into one table were accepted, although one event passes both of these filters:

| Filter | Other filter |
| --- | --- |
| `j ->> '1' = 'a'` | `j ->> 1 IS NULL` |
| `kind::int::text = '1'` | `kind = '01'` |
| `kind::real > 0.1` | `kind::float8 <= 0.1` |
| `extract(hour FROM ts) < 12` | `extract(hour FROM ts) >= 12`, in another time zone |
| `id <= 50` on a source | `id > 50` on a view that computes `id + 100 AS id` |
| `coalesce(hubs.id, 0) = 0` | `coalesce(hubs.id, 0) <> 0`, after the insertion of the hub |

**Cause.** The digest that names a variable of the solver omitted the types of constants, the time zone and each cast that was not known to round. It named a view's column like a source's, and assumed that two sinks look up the same rows.

**Fix.** The digest has the signature of each call and cast, and the time zone if one of these has a `TIMESTAMPTZ`. It omits only the casts that are known to keep the value, and so `=` and `LIKE` on a `BPCHAR` now have one variable.
A view's column has the view's id. A looked-up column is unrelated to every column of another sink. The stored fingerprints are unchanged.

That fix still named a source's column only by its name, as an independent model-run test of it showed with two sources of one topic: `numeric(10, 2)` beside `numeric(10, 0)`, or two values of `date_order`.
The digest now has the column's type, its metadata field and, for a time, the options that decode it (`overlapCheckDistinguishesSourcesOfOneTopic`).

**Cost.** Sinks that differ only in conditions on a looked-up table need `allow_duplicates`. A known issue had asked to accept `country = 'DE'` beside `country = 'FR'`, and `EXISTS` beside `NOT EXISTS`.
That cannot be safe: a sink that starts later, pauses or has a backlog looks up another version of the table.

**Test.** In `SinkLifecycleTest`: `refusesSinksWhoseFiltersCanOverlap`, `filtersOnALookedUpRowOverlapBecauseTheRowCanChange`, `overlapCheckDistinguishesTimeZones` and `overlapCheckDistinguishesAViewsColumnFromTheSources`.
