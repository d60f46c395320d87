# The PostgreSQL frontend

**Problem.** Most queries take tens of milliseconds, and the masters share saturated cores with the workers. Each
hand-over between threads can then cost a scheduling delay, and each planning pass costs milliseconds.

**Threads.** The nodes' transport uses Netty. Sessions block, so Netty would add two hand-overs per statement, and
its scale is not needed for 1,000 connections. Each connection has one platform thread instead, which reads, plans,
waits and writes; a blocked write is the backpressure. A virtual thread would not be preempted during planning. Neither
alternative was built or measured.

**Lost clients.** A thread that waits for a query does not see its socket close, so an abandoned query would keep the
cluster busy. A reader thread per connection would bring the hand-over back. One supervisor thread instead peeks, once a
second, at the sockets whose statement has run for over a second. It reads past a pending Sync and resets the buffer. A
close after Terminate cancels nothing.

**Planning once.** pgjdbc sends every plain statement as Parse, Bind, Describe and Execute. Taken literally, that plans
it twice: for the column types, and to run it. If the next message is already in the buffer and continues the unnamed
portal, type resolution is deferred to the execution. The visible difference is that such an error arrives after
ParseComplete instead of before it; the three tested clients do not notice.

**Numeric parameters.** Giving `$1` the inferred type `numeric(12,2)` would round 1.009 to 1.01 in `charge > $1`, which
is a wrong answer. Each numeric parameter gets the precision and scale of its value at Bind.

**HTTP.** The JDK's server is enough for a few requests a second. The metrics are rendered from the system tables at each
scrape, so there is no second set of counters, and Micrometer is not used.
