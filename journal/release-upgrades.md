# Opening the clusters of three releases

| Release | Running views and sinks | Unfinished jobs |
| --- | --- | --- |
| `6420d16` | `StoredFormatTest`, `UpgradedStreamTest` | `UpgradedStreamTest` |
| `39e6f95` | Both | Both |
| `20858241` | Both, and `ReplannedStreamTest` | Both, also with finished stages |

Their archives have local warehouses and no worker directories. A larger archive was not added, because the directories of two workers with
an unfinished shuffle took 400 to 700 MB. Instead, each release was built from its commit and upgraded once to `78967521`.

Each cluster had three masters, two workers and Garage, a view of 5,000 groups, a sink, and a job that aggregates 12 million rows.
All masters and workers got SIGKILL while the job ran, and kept their disks. 50,000 further events followed the upgrade.

| Release | Of 250,000 events, in the sink before the kill | After the upgrade |
| --- | ---: | --- |
| `6420d16` | 188,135 | The job inserted its right row once, the sink has each of 300,000 events once, and every group is right |
| `39e6f95` | 244,232 | The same |
| `20858241` | 250,000 | The same |

Not covered: TLS, and nodes on separate machines.
