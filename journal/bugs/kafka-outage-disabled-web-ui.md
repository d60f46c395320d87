# A Kafka outage disabled the web UI

**Who found it.** An independent model-run test of the web UI at 39e6f95.

**How it showed.** With 20 sources and a stopped broker, the page never updated.

**Cause.** `system.source_offsets` waited 1 s for each source in sequence, and the page needs all replies within 20 s.

**Fix.** The end offsets of all sources are requested concurrently, also for the lag monitor.

**Test.** `TopicInspectorTest`.
