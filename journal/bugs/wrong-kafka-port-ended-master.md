# A wrong Kafka port ended the master

**Who found it.** A model-run test. The fault was also in 20858241.

**How it showed.** A source whose `bootstrap_servers` named a PostgreSQL port ended the master with an `OutOfMemoryError`.

**Cause.** Kafka's client takes a reply's first four bytes for its size, and allocates that. PostgreSQL's `E` gives 1.1 GB.

| Option | Assessment |
| --- | --- |
| Catch the error | A master has `-XX:+ExitOnOutOfMemoryError`, and a successful allocation would starve other threads |
| Probe each address before creating a client | Misses a port that changes its protocol later, and the addresses that brokers advertise |
| Set the selector's size limit | The SASL handshake bypasses it, and it must admit the largest record batch |
| **Limit each connection's first reply to 1 MB** | Covers every connection, and no fetch |

Only the last was built. kafka-clients 4.4 has no setting or public hook for it, so `KafkaClients` uses reflection, and its test guards a library
upgrade. Masters and workers both need it, so it is a module of its own.

**Test.** `KafkaClientsTest`. A first test with a running sink passed without the fix, so it was dropped.
