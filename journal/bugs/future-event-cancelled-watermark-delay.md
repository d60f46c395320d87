# One future event cancelled the watermark delay

**Who found it.** Two independent model-run tests, as a user and of open suspicions, at 5caccb41.

**How it showed.** After one event of 2099, all events that were an hour old were late, although the source declared a delay of 6 hours.

**Cause.** The event stayed the partition's highest time, and the watermark was limited to the clock after the delay was subtracted.

**Fix.** `PartitionTime` ignores a future event, and the limit applies before the delay. Consecutive events up to 14 hours ahead count as the current
time, because they can be local times. The tracker now reads the time of every event, not only that of a chunk's last one.

**Test.** `AllowedLatenessTest.futureEventDoesNotAdvanceWatermark` and `WatermarkTrackerTest`.

## One device with a wrong clock

An independent model-run test at ea623adf lost 750,002 of 1.8 million ordered events of a backlog, because one device sent batches that were 2 hours ahead. They counted as the current time, and a backlog's time was that of its last event.
Future events now count only without a backlog and without other recent events. A backlog's time is the lowest decile of a sample, which also covers such events once they are in the past.
`WatermarkTrackerTest.skewedDeviceDoesNotAdvanceWatermarkDuringBacklog` and `localTimesCountOnlyWithoutOtherEvents` test it.
