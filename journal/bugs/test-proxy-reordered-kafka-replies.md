# The Kafka proxy of the tests answered out of order

**Who found it.** A run of CI.

**How it showed.** `StreamIsolationTest.queryFailsIfTheLogIsRewrittenAfterItsPlanning` failed once.

**Cause.** `KafkaProxy` discarded a fetch, but forwarded later requests of the same connection. A client matches replies by their
order.

**Fix.** After a discarded request, the connection forwards nothing more, so the client times out and connects again.

**Test.** `KafkaProxyTest.forwardsNoRequestThatFollowsADiscardedOne`.
