# Reading and writing one text file in parallel

All figures are from `scripts/benchmark-clients.py`: 5 million rows of 8 columns, of which 2% have a quoted line break. The cluster and DuckDB
alternated on 4 vCPUs of a shared machine, at a load average of 30 to 160, so only ratios are comparable.

## Finding a record in the middle of a file

One task parsed a file, because an offset can be inside a quoted value.

| Option | Against |
| --- | --- |
| The master counts quotes first | It would read a whole file on S3, also for `LIMIT 10` |
| Guess a start, and let the previous part confirm it | A wrong guess needs a second plan, and a `LIMIT` can return its rows before that |
| Run an automaton from every state until they converge | A second definition of the format. Without quotes it converges only at the record size limit |
| **Search backwards for a quote that can only open a value, and run the ordinary parser from there** | A file without quotes costs 16 MB of reading per boundary |

A quote after a delimiter or line feed, and before ordinary text, opens a value: it is not escaped or literal, and text after a closing quote is an error.
More characters without a quote than the record size limit also prove that an offset is outside a value. Both neighbors compute the same boundary and read
exactly up to it, so no byte is skipped or repeated even in an invalid file. A quote between ordinary ASCII text and a separator [ends the search too](bugs/csv-boundary-search-was-quadratic.md).

In JSON, `}`, a line break and `{` can only separate top-level objects. An array has no such boundary, and stays with one task.
A part counts the lines before it only when it reports an error.

## Parsing bytes

The character parser remains the definition of the format. A byte scanner takes each record that needs no decision, and declines the others.
`FilePartTest` compares the two on random files, cut at random offsets. In 5,000 seeds, the only difference was that a part can report a stray quote at an earlier line.

| Time divided by DuckDB's | Before, 2 rounds | Parts and byte scanner, 4 rounds |
| --- | --- | --- |
| CSV file | 4.4 | 0.52 to 0.77 |
| `STDIN` | 5.4 to 5.6 | 0.57 to 1.23 |
| JSON lines | 5.3 to 5.7 | 0.77 to 1.08 |

The two changes have not been timed separately; their flags are `text_file_splits` and `byte_parsing`. In the CSV reader, finding fields now has a quarter of the samples, and converting values 60%.
`STDIN` is stored completely before parsing starts. JSON is still scanned twice, to validate it and to decode it. After the first line that needs
respelling, such as a nested value with spaces, the rest of that part uses the earlier parser.

## Exporting

| Encoder | Time divided by DuckDB's, to a file; to `STDOUT` |
| --- | --- |
| One master thread, value by value | 4.5 to 4.8; 4.0 to 4.8 |
| Four slices of each batch in parallel, and short doubles without `BigDecimal` | 2.9; 3.0 |
| Also numbers and dates by column | 2.4 to 3.8; 2.5 to 2.7 |
| **Instead of slices, a pipeline of copied batches** | 1.6 to 2.4; 1.2 to 2.2 |

The first execution is excluded, except in the first row. The guess was that slices would suffice. But each batch then waits for its slowest thread,
and nothing is encoded during reads and writes, so the master used only 1.3 cores. Formatting by column was meant to avoid virtual calls, which
a master [compiles without type profiles](query-fixed-cost.md); its gain is within the noise.

The target of 1 is missed. A row takes about 800 ns of the master's CPU time, of which formatting has 60%, and 500 ns of the workers', mostly
to store and replicate the result. With all 4 vCPUs shared, encoding on the workers would save none of that, so it was not built. It would help
a cluster whose masters have few cores. The next steps are to write exported files from the workers, and not to replicate a result that can be restarted.

Copying short fields as words instead of with `System.arraycopy` gained nothing measurable on 8 vCPUs: 1.43 to 1.80 s to a file, against 1.60 to 1.82 s.

## Parsing on the task's thread

The parsers block on their input, so they ran on virtual threads, outside the CPU scheduler. The byte scanner now takes buffered records on the task's thread, and
a virtual thread only refills the buffer. An error is also created there, because it counts the lines before the part. A warm CSV load took 0.82 to 0.90 s, against
0.88 to 0.96 s. The effect on concurrent queries was not measured. JSON, decompression, and a batch that starts with a declined record still bypass the scheduler.
