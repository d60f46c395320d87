# S3 limits that came from Garage

**Problem.** The client was tuned on three Garage nodes. A review against Amazon's documentation found four mismatches. All fixes ran only against a mock; none ran on Amazon.

| Mismatch | Choice | Not chosen |
| --- | --- | --- |
| One key's `InternalError` ended a deletion | The request throws, so the usual retry applies, and repeats only the failed keys | |
| 10 keys per deletion: 25,000 requests for 250,000 files | 1,000 on Amazon. Elsewhere, what the store deletes in a second | Always 1,000: Garage deletes keys in sequence, and exceeds the socket timeout. A longer timeout would delay the change from a silent server |
| A read waited for 10 s of silence, and without limit for a trickling reply | Two attempts have a deadline of 2 and 4 s, or 4 and 8 times the recent latency | A hedge needs a second buffer, because consumers read the socket. A fixed 2 s would double the load of a congested store |
| The upload window assumed 36 MB in flight for the whole cluster | Only for endpoints outside `amazonaws.com` | |

A glob now passes its literal prefix to the listing.

**Still open.** `s3://lake/*.csv` lists the whole bucket, because a directory can match too. A versioned bucket takes further requests per file. A throttled request keeps its permit during the backoff.
