# Linearizable reads without a lease

## Problem

In a recorded history, a leader that resumed after an 11 s pause answered a query without 10 writes that the other masters
had acknowledged. It happened in 1 of 4 pauses under load, and in none of 30 on an idle cluster.

The first guess was that the lease trusts a clock. The cause is simpler: in Ratis 3.3.0, `LogAppenderDefault` records the
send time of every answered heartbeat before it looks at the answer, so a *rejection* renews the lease. The leader steps
down later, on another thread. `DeposedLeaderTest` holds a real leader in that interval with scripted followers.

## Options

| Option | `DeposedLeaderTest` | Round trips on the leader, on a follower |
| --- | --- | --- |
| Ratis's lease | Stale read | 0, 1 |
| Ratis's ReadIndex, with the lease off | Stale read | 0 or 1, 1 or 2 |
| Our own quorum read | Passes | 1, 1 |

Turning the lease off was the obvious fix, and is none. `ReadIndexHeartbeats` remembers the highest commit index that a
quorum has confirmed, and answers every later read at that index without a heartbeat. A read also joins a confirmation that
began before it.

## Decision

The reading master asks its peers for their terms, and the leader also for its applied commit index. A quorum without a
later term confirms that index. A follower and the leader are a quorum of three masters, so the leader need not ask anyone
on a follower's behalf. A restarted master reports the recovery guard's bound if that exceeds its stored term.

Each peer has at most one request in flight. Reads that arrive meanwhile share the next request, so they wait for up to two
round trips, and a paused peer accumulates no backlog.

A statement reads once. Its execution reuses the read of its Parse message if it had already arrived by then, and the later
views of a write come from the local replica, because the commit validates them.

## Cost

Median of 2,000 `SELECT 1` from psycopg, on three local masters. Each version ran once, on 32 cores with a load average of
about 50, so only the direction is reliable.

| Connected to | Lease | Quorum read |
| --- | --- | --- |
| The leader | 0.62 ms | 1.39 ms |
| Each follower | 1.74 ms, 1.89 ms | 1.74 ms, 2.07 ms |
