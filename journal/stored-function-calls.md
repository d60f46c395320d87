# One kernel per function, also for stored plans

**Problem.** Plans of 39e6f95 and 6420d16 selected earlier kernels, by a [version](bugs/changed-functions-split-groups-of-upgraded-views.md)
or by [name](bugs/path-errors-rejected-events-of-upgraded-streams.md). Their new events differed from the same query forever.

**Decision.** Kernels have one result. A starting master rewrites each old stream plan once.

| Difference | Chosen | Rejected, without building it |
| --- | --- | --- |
| New errors of `array_position` and `regexp_instr` | Normalize the argument in the plan | Raising them: the view would reject events that it accepted |
| New errors of JSON paths and date templates | Three internal `lenient_*` entry points into today's kernels | A `CASE` around each call, which triples per nesting level; NULL, which loses the value |
| Keys `'t'` and `'f'` | They remain the state's encoding, and the plan converts both ways | Rewriting the state: a new hash moves groups between key groups and files |
| Other changed text in keys or states | The changelog's rebuild step | A mapping: the stored text has lost the arguments |

A wrong guess: the stored `isStream` seemed to mark newer plans, but it is false in all of them. The upgrade instead decodes the
stored bytes with the earlier components.

**No conversion repairs the other keys.** The stored group `500` of `to_char(span, 'MS')` holds the events of 0.5 s and of -0.5 s, which today
are two groups. Its state does not show how they divide, and Kafka may have deleted the events.

## Text that comes from the planner

The padding of `CHAR` and the scale of a conditional `NUMERIC` are decided by casts in the plan, and a stored plan has lost the declared lengths. So a starting master plans the stored statement again,
as an insert into the existing table, which keeps the column types. It does so only for plans with such values, since the others have nothing to gain.

A new plan must mean the same query, although the creator's session is gone.

| Risk | Check |
| --- | --- |
| The search path was not stored, and a plain view may have been replaced | The relation ids and view texts must equal the stored dependencies. Dependencies that an upgrade may have derived later do not count for plain views |
| `*` expands to added columns, or columns were renamed | The scanned columns must be equal, and so must the inputs of each appended column |
| `current_setting` and `current_schema` were replaced by constants | Such a statement is not planned again |
| The planner orders or rewrites keys and aggregates differently | Their definitions must be equal after value numbering. Equal types alone would let two text keys change positions |

**Changed keys and aggregates cannot be repaired.** The stored group `ab` of a key that is now `'ab  '` for some events and `'ab    '` for others does not show how its count divides,
and Kafka may have deleted the events. Using the new key only for new events would split one group into two rows with partial counts, which is worse than one row with the earlier text.
Such a view keeps its whole plan.

A wrong guess: the first test archive used a `CASE` of two lengths, which 20858241 already padded correctly. It now uses `least`, and its script prints the stored rows.

## Outputs that cannot be repaired stop

At first the master only logged these outputs, and they went on differing from their queries. The upgrade now fails them once. The error names the repair, and `RESUME JOB` accepts the difference.
Rows, state and offsets stay.

| Option | Assessment |
| --- | --- |
| Fail every output that cannot be planned again | It would stop `sum(coalesce(amount, 0))`, whose values are right |
| Rebuild the view from Kafka without asking | Loses the events that Kafka has deleted, and repeats lookups in today's tables |
| **Fail only if a changed form reaches a value** | `OutdatedText` follows a padding or scale to its conversion into text, and a corrected function into a key or aggregate |

Only the last was built. It reads the plan and not the state, so it also stops a view of `to_char(span, 'MS')` that never had a negative interval, and one whose pattern is no literal.
`OutdatedTextTest` and `ReplannedStreamTest` test it.

In an upgrade of 12 views from a running 20858241, the one with a changed key stopped. Two stopped without need: `to_char` and `round(x, 1)` ignore the scale of `sum(coalesce(n, 0))`, which the rule did not know.
The rule now ends at `to_char` and at the functions that set their result's scale, such as `round` and `floor`. It still follows a cast to `numeric(p, s)`, which the earlier planner also added by itself.
Two continued with equal values in their stored column types, `0.00` for `0` and `'ab'` for `'ab  '`, and [now stop too](bugs/upgraded-view-kept-scale-and-padding.md). The other seven had the text of their queries.
