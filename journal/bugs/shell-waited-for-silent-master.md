# The shell waited forever for a master without power

**Who found it.** A model-run review of the limits in the manual at 39e6f95.

**How it showed.** The manual tells clients to set a timeout or keepalive probes. `crossdock sql` set neither.

**Cause.** pgjdbc disables TCP keepalive by default.

**Fix.** The shell probes an idle connection every 10 s, and fails after five unanswered probes. A statement that the master's
kernel never acknowledged still waits for the retransmission timeout of the operating system.

**Test.** `KeepAliveTest` reads the kernel's timer of the connection. No power loss was run.
