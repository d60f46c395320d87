# Invalid settings were accepted, stored or not explained

**Who found it.** An independent model-run test of the operator's tools at f0d47fe.

**How it showed.** With `--max-running-queries 0`, a master started and a query never ran. After a failed `cluster start --jvm-option=-XX:Nope`,
a start without that option failed too. A cluster directory with a colon in its path gave `ClassNotFoundException`.

**Cause.** The limits and the path were not checked, and the options were stored before the nodes started.

**Fix.** A master refuses limits below their minimum, and `cluster start` such a path. A failed start of an existing cluster restores its stored options.
A failed first start keeps them, because nodes may have written data for them.

**Test.** `NodeCommandsTest.refusesALimitBelowItsMinimum` and `ClusterStartTest`.
