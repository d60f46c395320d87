# Placing streams around what is unreachable

## Problem

One cut link between two workers stopped a job until its repair, because each restart chose the same workers. A worker that could not reach Kafka
stopped its partitions without an error, because an empty poll looks like an idle topic.

## Decisions

- A sender reports the receiver that it cannot reach. The job remembers *links*, not workers, and drops the worker with the most broken links
  until none remains. Excluding the reporter would remove the healthy workers one by one, and excluding both ends wastes one.
- Only a failure after a restart counts, and a worker's links are forgotten when it joins again. Otherwise each killed worker would be avoided after its return.
- Each source task reports whether Kafka answered its latest metadata request. A worker is avoided if that has failed for 7 s while another worker
  succeeds. Comparing offsets with end offsets was rejected, because a task that loads a joined table also stands still.

## Results

One run each, with 4 workers, packets dropped for 120 s, and a shared machine. The final state was right in all.

| Fault | Maximum lag before | Now |
| --- | --- | ---: |
| One link | Until the repair | 21.2 s |
| All links of one worker | Until the repair | 20.5 s |
| One worker without Kafka | Until the repair | 15.4 s |

## Limits

A worker that reaches some brokers, but not a partition's leader, needed [a later probe](real-services.md#kafka). A link that stays broken is tried again every 5 minutes, which costs a restart.
