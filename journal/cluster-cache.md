# The workers' disks as one cache

## Problem

On 32 workers, half of the queries did not finish for three minutes after the cluster had written 11 GB of history, which the
blob store can send in 13 to 20 s. The disk cache fetched each byte twice, concurrent queries repeated each other's reads, a stolen
task read the blob store again, and a restart emptied the cache.
