# The loss of one broker stopped a Kafka sink

**Who found it.** An independent model-run test of the Kafka connectors at 5caccb41.

**How it showed.** With Kafka's default of `default.replication.factor = 1`, the progress topic had one replica, although the sink's topic had three. After
the loss of that broker, the sink published nothing.

**Cause.** `TopicInspector.prepareSink` left the replication factor to the broker. The local cluster's default of 3 hid that.

**Fix.** The progress topic gets the replication factor of the sink's topic. An existing one is not changed; the changelog has the step.
An independent model-run test of histories at ea623adf then stopped a sink whose topic had 2 replicas and `min.insync.replicas = 1`, because the progress topic needed the brokers' default of 2. It now has at least the default replication factor.

**Test.** `ProgressTopicTest`.
