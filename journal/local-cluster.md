# The local cluster launcher

**Problem.** Tests and benchmarks start real processes many times a day from a checkout that is being rebuilt. A JVM
opens classpath entries lazily, so a cluster that ran from `target/classes` would fail, or mix versions, after a rebuild.

**Builds.** `bin/crossdock` checksums the sources and packs each version into its own directory: jars of the modules,
and symbolic links to the immutable third-party jars in the Maven repository. `cluster start` copies that directory, so
`start-node` runs the same version as the other nodes even after `mvn clean`. `stop`, `status`, `env` and `start-node`
never build, so a cluster stays manageable while the sources do not compile.

**Kafka.** The `broker` module is only a classpath and a main class that formats the log directory and starts the broker
in one JVM. With a static controller quorum, a broker whose directory was deleted formats itself and rejoins.

**Garage.** `garage key import` takes the secret as an argument, which would show in the process list, so Garage generates
the key and the launcher reads it from the output. A node with an empty disk gets a new id and replaces the old one in
the layout; keeping its id would let an empty replica count towards read quorums. Peers are reconnected explicitly after
a restart, which takes 0.2 s instead of 25 s.

**Pids.** A pid file alone is wrong after pid reuse, and `ProcessHandle.isAlive` is true for a zombie in a container
without a reaper. A process counts as a node only if its command line names that node's configuration file.

**Start time.** 3 masters, 2 workers, 3 brokers and 3 Garage nodes started in under 12 s on 32 shared cores, a
no-change Maven run included. The demo's cluster took 32 s on 2 shared cores. The AOT cache was not tried: its gain is
smaller with the incubator vector module, and it needs a training run per build.
