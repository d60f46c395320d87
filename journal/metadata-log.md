# The metadata log and the guard against lost disks

## Problem

The catalog, jobs, leases and checkpoints must change atomically with each other, be read linearizably before every
statement, and survive a master that returns with an empty or rolled-back disk. In a trial of plain Ratis 3.3.0, a member
with a rolled-back disk lost 100 of 110 acknowledged writes without an error.

## Commands

Options: one command type per feature, each with logic in the state machine; or one generic command. We chose the
generic one: conditions on key versions plus writes, as in etcd. Logic then runs on the caller, where it may do I/O
(preparing Iceberg metadata), and a new master version cannot make replicas diverge. The cost is a retry after a
conflict, and whole-record writes. A command id is remembered for 20,000 entries; an older command is refused, so a
retransmission never applies twice.

## Transport

The plan was Ratis over gRPC (trial: 11.5 ms median commit, against 7.5 ms on its Netty transport, which has no
authentication). We instead implement Ratis's four server calls on the node transport. That removes a port and a second
authentication scheme, and gives one place to filter votes. Followers forward commands themselves, so no Ratis client is
used. Reads first used the leader lease; `linearizable-reads.md` describes its replacement.

## Guard

The first design had a lagging master rejoin under a new identity by reconfiguration. The trial showed two traps there:
`setConfiguration` returns before the member can vote, and a promoted listener never can. With votes passing through our
transport, the recovery protocol of Viewstamped Replication is simpler. A starting master asks both peers for their term
and last entry. The maximum bounds whatever it may have forgotten. It then rejects leaders below that term, and votes
(also for itself) only in a later term and for a log at least that long. No identity changes.

The first design also let a master vote once it had caught up with a live leader. That is unsafe alone: the leader may be
a deposed one, which only the forgotten term would reveal. So both peers are always required.

## What failed

A follower that lost its disk while the leader stayed up never caught up: the test timed out after 30 s. Ratis never
lowers a follower's match index, and an idle leader sends only heartbeats, which the follower rejects forever. The
transport now notices that a follower's next index fell below one that it acknowledged in this term, and makes Ratis
restart that appender. `RaftMetadataLogTest` holds both cases.

## Check on real processes

Three masters and three workers ran queries with known answers, inserts and durable jobs for 7 minutes in all, under 34
random faults: kills, kills with the disk deleted and pauses of masters and workers, a worker's SIGTERM, and two kills of
every process. No answer was wrong, and each of 898 acknowledged inserts and 647 acknowledged jobs took effect once.
The only errors were closed connections. A job scheduled every minute ran once per minute throughout its 4 minutes.

## A new cluster that never became ready

One `cluster start` in the test suite timed out after 180 s. First guess: virtual threads that pin all carriers during
class initialization. Starts with two carriers did not hang (over 20 starts). Three clusters starting at once on 4 cores
hung in 1 of 3 starts, and the thread dumps showed an idle follower and a leader whose appender for it used ten times the
CPU of the other.

The first leader had written entry 0 and lost its term before any follower answered. The second leader's heartbeat had no
previous entry, and Ratis 3.3.0 (`ServerImplUtils.effectiveCommitIndex`) takes that as index 0 instead of -1. So the old
leader committed its own entry 0, refused to replace it, and the two repeated the same pair of requests for ever. The
transport now limits such a request's commit index to its last entry; `FollowerTest` replays the three calls.

Reading that code showed a second hazard: Ratis answers an append whose start index is already in flight with the result
of the earlier one, even from another term. Appends are now serialized on each follower. A leader has one in flight, so
that costs nothing. The launcher's timeout now prints the end of each node's log.
