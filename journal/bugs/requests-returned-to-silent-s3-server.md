# Requests returned to a silent S3 server

**Who found it.** The project's fault suite, in `BLOB_STORE_FAULTS`.

**How it showed.** While one Garage node of three was paused, table writes took up to 84 s.

**Cause.** A trace of all S3 requests over 1 s, in a run whose slowest write took 47 s, showed four waits:

1. A surviving Garage node asks the silent one first, so each request takes its RPC timeout of 3 s, for about 70 s.
2. A deletion of 10 keys then exceeds our socket timeout of 10 s, which marked the healthy server as failed. With all servers
   marked, requests went to the one that had failed first, the silent one. They also all went there when its backoff ended.
   120 uploads failed an attempt, each after up to 10 s.
3. The commits of one table are serial, so each adds its delay to those of the others.
4. The streams lagged, and the throttle admitted one batch job per master. A durable run kept that permit during its commit.

**Fix.** After a failure, a server is used only if it has answered an unsigned `HEAD` request, or if no server has. A durable run
returns its permit when its tasks end. The first and third waits remain: Garage's ping interval and count are constants.
In one run afterwards, the scenario waited 6 s for service during the pause instead of 66 s. That does not measure the fix, because another
run before it also waited 6 s.

**Test.** `S3EndpointsTest.failedServerThatAnswersPrecedesASilentOne`. The permit has no test of its own.
