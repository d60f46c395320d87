# A master kept logging in to Kafka with a replaced password

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** After `ALTER SECRET`, and also after `DROP SOURCE`, each disconnection was followed by a login with the old
password.

**Cause.** `TopicInspector` cached an admin client for each set of properties, and closed none before the shutdown.

**Fix.** Every 2 s, `AdminClients` evicts the clients that no source would use. It closes each after its last running request.

**Test.** `SourceFaultTest.masterClosesClientOfDroppedSource`.
