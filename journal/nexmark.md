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

## Three rounds

These runs follow the [new Kafka input](json-and-kafka.md#batches-in-place-and-one-member-at-a-time). The estimate above, that parsing in place would not matter, omitted garbage collection and cache misses.
The machine had 32 vCPUs without AVX-512, and no other work. With seed 71, five clusters ran subsets of the queries at once, each with its Flink on its own vCPUs.
Flink now also fetches 4 MB per partition. The tables have CPU-seconds for 5 million events. The first query of each subset (q0, q1, q2, q5 and q6) starts in cold processes.

| Query | Crossdock | Flink | Ratio of medians |
| --- | --- | --- | ---: |
| q0 | 12.0, 3.7, 3.5 | 41.4, 18.9, 18.3 | 5.1 |
| q1 | 12.0, 4.4, 4.5 | 42.7, 19.3, 17.1 | 4.3 |
| q2 | 8.5, 3.2, 2.3 | 17.7, 6.5, 6.0 | 2.0 |
| q3 | 2.7, 0.8, 0.8 | 5.3, 2.1, 2.8 | 3.4 |
| q4 | 10.9, 7.2, 6.1 | 48.0, 35.1, 35.0 | 4.9 |
| q5 | 16.3, 4.7, 4.4 | 38.8, 17.1, 20.6 | 4.4 |
| q7 | 14.6, 9.3, 10.2 | 78.9, 55.8, 54.0 | 5.5 |
| q8 | 1.5, 1.1, 0.9 | 8.8, 3.4, 3.5 | 3.2 |
| q9 | 12.9, 7.9, 7.3 | 67.2, 41.7, 46.1 | 5.8 |
| q10 | 6.3, 4.8, 5.0 | 38.3, 22.4, 22.2 | 4.5 |
| q11 | 9.0, 5.8, 6.6 | 27.7, 21.5, 19.2 | 3.2 |
| q13 | 3.9, 2.9, 3.5 | 17.2, 16.4, 17.2 | 5.0 |
| q14 | 4.9, 3.8, 3.7 | 18.2, 15.5, 14.9 | 4.1 |
| q15 | 5.6, 3.4, 3.9 | 21.4, 14.9, 18.3 | 4.7 |
| q16 | 23.7, 21.5, 21.3 | 41.4, 34.1, 37.0 | 1.7 |
| q17 | 3.5, 3.4, 4.1 | 27.5, 18.7, 17.1 | 5.4 |
| q18 | 16.2, 14.9, 15.0 | 73.2, 56.3, 57.8 | 3.9 |
| q19 | 8.0, 7.7, 8.2 | 63.6, 54.5, 54.3 | 6.8 |
| q20 | 7.3, 5.9, 9.8 | 39.2, 30.9, 31.5 | 4.3 |
| q21 | 9.8, 10.4, 8.9 | 22.9, 22.8, 17.9 | 2.3 |
| q22 | 5.2, 5.0, 3.9 | 20.1, 17.8, 16.9 | 3.6 |
| **Geometric mean** | | | **4.0** |

q6 took 27.7, 8.1 and 7.9. All 25 views equalled their batch queries, and all 24 that Flink runs had its row count. Its exact times for q4 and q9 had lacked the timestamp format, so those jobs had failed.

The next table alternates `a91f234a` with the new input. Only the second row shared the machine.

| Version, seed | q2 | Flink | Ratio | Freight | Flink | Ratio |
| --- | --- | --- | ---: | --- | --- | ---: |
| Before, 71 | 10.9, 4.3, 3.6 | 17.3, 5.6, 4.2 | 1.3 | 17.0, 8.0, 7.9 | 71.5, 52.9, 44.3 | 6.6 |
| After, 71 | 8.5, 3.2, 2.3 | 17.7, 6.5, 6.0 | 2.0 | 13.6, 7.3, 6.7 | 76.5, 59.8, 50.5 | 8.2 |
| Before, 72 | 8.4, 3.7, 3.9 | 7.6, 4.2, 4.9 | 1.3 | 12.3, 8.3, 8.8 | 53.2, 46.8, 49.5 | 5.7 |
| After, 72 | 6.2, 3.0, 2.3 | 7.7, 5.1, 5.3 | 1.7 | 10.9, 6.6, 6.4 | 51.7, 52.0, 46.6 | 7.8 |
| Before, 73 | 8.0, 4.0, 3.7 | 6.8, 4.2, 4.5 | 1.1 | 12.9, 8.9, 8.7 | 52.6, 51.1, 49.4 | 5.7 |
| After, 73 | 6.7, 3.3, 2.3 | 7.3, 5.4, 4.2 | 1.6 | 11.8, 6.2, 5.9 | 60.3, 53.2, 46.7 | 8.5 |

The freight views are at their target, without a margin: Flink still improves in its third round, where the ratios are 7.3 to 7.9. In the last profile, pre-aggregation had 17% of the workers' samples,
keyed state 20%, and the masters another 19% of the workers' time.

## Open

- q21 evaluates its expression twice, because the filter on it is pushed below the projection.
- q16 keeps eight sets of distinct values, although they have only two arguments. One bit for each filter would share them, but changes stored state.
