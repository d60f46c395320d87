# The pipelined engine on 200 machines

## Question

One machine and the simulation cannot show real connections, round trips or a blob store at this width. Since `20858241`, tasks, hedging,
derived data, failure detection and checkpoint uploads have all changed. Does the main job keep every check on 200 workers of one core, and what bounds its p95?
The target is 0.4 times the 0.75 s that `20858241` took with the same sizes.

## Result at `49bc4c13`

200 virtual machines of one core and 2.5 GB, 3 masters, 3 brokers and 16 Garage nodes; 8 parts of scale 5; 2 queries/s, 400,000 events/s, the nightly join
and a kill; 160 s measured, one run. The two commits ran on different machines, whose speed varies by up to 2 times, and whose traffic uses their own cores.

| Seconds | `20858241` | `49bc4c13` |
| --- | ---: | ---: |
| p95; p95 of the analysts alone | 0.75; 0.58 | 1.06; 0.82 |
| p95 of short; medium queries | 0.29; 0.82 | 0.23; 1.05 |
| Freshness p99 | 13.5 | 14.2 |
| Kill to the next checkpoint | 11.4 | 2.6 |
| Shuffle requests per query | 2,200 | 4,500 |

Every check held, and each master declared only the one real loss. **We expected a lower p95, and got a higher one.**

- **Reading a shuffle bounds the queries.** A stage that reads about 190 producers took 340 to 760 ms, although each of its tasks used 25 to 115 ms of
  CPU time. Its producers took 100 to 560 ms. Requests doubled, because a consumer now asks as each producer commits.
- **The blob store bounds freshness.** Beside the nightly join's writes, a checkpoint's PUT took 0.6 s on average, and a query's read 0.9 s.
- A worker spent as much CPU time in the JIT compilers (38 s) as in tasks (40 s), and 18 s in network threads.
