# Every user of a machine could read the nodes' directories

**Who found it.** A model-run test of the untried leads of access control at f0d47fe.

**How it showed.** With the umask 022, Garage's data blocks and the master's log had mode 0644 in directories of mode 0755. They have the rows of all
tables and the password verifiers. Garage's copy of the S3 key had mode 0600.

**Cause.** Only the launcher's own files had an explicit mode.

**Fix.** The launcher gives `nodes/` mode 0700 whenever it starts a node, and a master or worker creates a missing data directory with that mode. A
directory warehouse keeps the umask's mode, because external engines read it.

**Test.** `ClusterCommandsTest` (`assertSecretsAreProtected`) and `NodeCommandsTest.createsDataDirectoryForItsOwnerOnly`.
