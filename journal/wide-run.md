# The pipelined engine on 200 machines

## Question

One machine and the simulation cannot show real connections, round trips or a blob store at this width. Since `20858241`, tasks, hedging,
derived data, failure detection and checkpoint uploads have all changed. Does the main job keep every check on 200 workers of one core, and what bounds its p95?
The target is 0.4 times the 0.75 s that `20858241` took with the same sizes.
