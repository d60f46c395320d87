# Nexmark beside Flink

## Method

The earlier scenario counted only the tasks' CPU time, which omits the Kafka client, and had no peer. `bench nexmark` counts whole processes, the three masters included.
It subtracts the JIT compiler's threads on both sides, because a backlog lasts only seconds.

Flink runs in one JVM of 8 GB, against 4 GB for both workers. It has heap state, object reuse, mini-batches, two-phase aggregation, no upsert materializer, and sources
without most unread columns. It writes Iceberg tables, with equality deletes for updates. Its windows emit only final rows, and a function replaces the table of q13.
It cannot run q6. These settings were chosen by reasoning; no alternative was measured. `flink-dist` is not needed, because the client library starts a cluster in its process.

## Results

Each column is a single round on 4 vCPUs of a machine with a load average of 50 to 130, where one loop's time varies twofold. Seed 1 ran `1de15ca8`, and seed 23 the changes
below. Its second round was cut short.

| Query | 1,000 events per CPU-second, seed 23 | Flink | Ratio, seed 1 | Seed 23 | Seed 23, repeated |
| --- | ---: | ---: | ---: | ---: | ---: |
| q0 | 425 | 178 | 3.07 | 2.39 | 3.62 |
| q1 | 727 | 216 | 3.71 | 3.37 | 3.69 |
| q2 | 903 | 928 | 1.16 | 0.97 | 1.26 |
| q3 | 1,488 | 1,208 | 3.09 | 1.23 | 2.60 |
| q4 | 298 | 79 | 3.75 | 3.75 | 5.21 |
| q5 | 573 | 144 | 3.35 | 3.99 | 4.30 |
| q6 | 354 |  |  |  |  |
| q7 | 427 | 59 | 5.81 | 7.19 | 8.80 |
| q8 | 3,289 | 952 | 2.82 | 3.45 | 3.71 |
| q9 | 466 | 77 | 5.88 | 6.05 | 6.60 |
| q10 | 628 | 194 | 3.15 | 3.24 | 3.57 |
| q11 | 389 | 173 | 3.40 | 2.24 | 3.30 |
| q13 | 852 | 247 | 3.60 | 3.44 | 3.99 |
| q14 | 723 | 254 | 3.05 | 2.85 |  |
| q15 | 674 | 246 | 2.69 | 2.74 |  |
| q16 | 208 | 82 | 1.96 | 2.52 |  |
| q17 | 864 | 203 | 3.87 | 4.26 |  |
| q18 | 250 | 49 | 4.15 | 5.10 |  |
| q19 | 473 | 57 | 7.49 | 8.31 |  |
| q20 | 567 | 120 | 4.98 | 4.74 |  |
| q21 | 331 | 183 | 1.32 | 1.81 |  |
| q22 | 592 | 212 | 2.91 | 2.80 |  |
| freight | 433 | 64 | 5.72 | 6.76 |  |
| **Geometric mean, without freight** | | | **3.29** | **3.22** | |

With seed 1, all 25 views equalled their batch queries, and 22 of 24 had Flink's row count. Flink's q9 had 0.1% more rows, probably because its event times had only milliseconds.
Its count of q14 was too low, probably because `collect` loses rows when its cluster ends. Both were changed afterwards, so the figures of q4 and q9 precede their exact times.

q2 is only Kafka and JSON. Flink decodes two integers there, while Crossdock validates every declared column. Flink's stateless queries with a timestamp take three to four times as long as its q2,
so much of the mean ratio probably comes from decoding, not from the operators.

## Changes

The freight views spend 32% in the Kafka client, 24% in the decoder, 11% in pre-aggregation, 13% in keyed state and 7% in garbage collection. Each figure below is
the fastest of alternating repetitions of a single-threaded loop, in ns per event.

| Change | Before | After |
| --- | --- | --- |
| An integer of up to 7 digits is parsed from one word | Freight 301, bids 187 | 284, 167 |
| A timestamp reuses the previous one's minute | 284, 167 | 258, 153 |
| Values are appended to their vectors 128 at a time. **Not kept** | 258, 153 | 256, 152 |
| Polls of 2,048 records instead of 16,384, with the client's record classes and no network | 333 | 227 |
| Polls of 512. **Not kept** | 227 | 220 |

[An earlier attempt](json-and-kafka.md) at smaller polls was lost in the noise of a cluster run. Decompression and checksums alone take 100 ns, so parsing record batches in place could save
at most another 127 ns of about 2,000. That does not reach 8 times Flink either.

q21 spent 22% on starting a regular expression at every position, and 15% on a Java stream in `array_position`. Both fixes together took its ratio from 1.3 to 1.8; they were not measured apart.

## Open

- q21 evaluates its expression twice, because the filter on it is pushed below the projection.
- q16 keeps eight sets of distinct values, although they have only two arguments. One bit for each filter would share them, but changes stored state.
