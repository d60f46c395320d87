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

**Open.** The text of `CHAR` and conditional `NUMERIC` values comes from the planner. Correcting it needs a new plan of the stored SQL,
whose search path was not stored and whose plain views may have been replaced.
