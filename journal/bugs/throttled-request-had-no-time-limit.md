# A throttled S3 request had no time limit

**Who found it.** The project's own record, by reading the code.

**How it showed.** Against a mock store that always answers `SlowDown`, a request ended only with its cancellation.

**Cause.** Each throttling reply restarted both timeouts of `S3Requests`.

**Fix.** A request fails 10 minutes after its first attempt. Longer throttling of one request is now an error instead of a delay.

**Test.** `S3BlobStoreTest.throttledRequestFailsAfterItsTimeout`.
