# Streams that did not resume after a broker's pause

**Unfinished.** `0627e478` reverts every change from `08d80972` to `7a4a6033`, because no commit among them passed the whole test suite. Revert it to restore them.

With seed 1, `BROKER_FAULTS` passed on `94f8c383` and failed on nearly the same code. After broker 1 was killed and restarted, and broker 2 was paused and continued,
three outputs did not catch up within 180 s. No statement returned a wrong result.

The job had restarted during the pause. When broker 2 continued, a new consumer logged this, and the outputs failed with 55000:

```
Truncation detected for partition events-0 at offset FetchPosition{offset=10100, offsetEpoch=Optional[2], currentLeader=LeaderAndEpoch{leader=Optional[broker-2 (id: 1 rack: null isFenced: false)], epoch=1}}, but no reset policy is set
```

Our guess is a stale leader's answer, so a truncation may need confirmation by the current leader. That is untested.
The reverted changes parse Kafka batches in place (`79d2c2e9`), and add a transactional sink to the workload.
`08d80972` has also failed a fault scenario once, whose name was not recorded, so it may have the same fault.
