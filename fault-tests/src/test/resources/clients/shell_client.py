"""Types into `crossdock sql` on a pseudo-terminal. The arguments are the launcher and a history file."""

import os
import pty
import re
import select
import signal
import sys
import termios
import time

TIMEOUT_SECONDS = 120
UP_KEY = "\x1bOA"
CONTROL_C = "\x03"


class Shell:
    def __init__(self):
        self.pid, self.terminal = pty.fork()
        if self.pid == 0:
            termios.tcsetwinsize(0, (50, 200))
            signal.signal(signal.SIGINT, signal.SIG_DFL)  # A background job inherits SIG_IGN.
            os.execve(sys.argv[1], [sys.argv[1], "sql"],
                      dict(os.environ, TERM="xterm", CROSSDOCK_HISTORY_FILE=sys.argv[2]))
        self.output = ""
        self.wait_for_output("crossdock> ")

    def wait_for_output(self, pattern):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (match := re.search(pattern, self.output, re.DOTALL)):
            assert time.monotonic() < deadline, f"expected {pattern!r} in {self.output!r}"
            if select.select([self.terminal], [], [], 1)[0]:
                self.output += os.read(self.terminal, 65536).decode(errors="replace")
        self.output = self.output[match.end():]

    def send_keys(self, keys, expected_pattern):
        os.write(self.terminal, keys.encode())
        self.wait_for_output(expected_pattern)

    def exit_shell(self):
        os.write(self.terminal, b"\\q\r")
        assert os.waitpid(self.pid, 0)[1] == 0


shell = Shell()
shell.send_keys("CREATE TABLE completed_table AS SELECT 6 * 7007 AS completed_column;\r", "Time:.*crossdock> ")
shell.send_keys("SELECT sum(x % 7) FROM generate_series(1, 1000000000000) g(x);\r", r"\[[#.]+\] \d+ of \d+ tasks")
shell.send_keys(CONTROL_C, "cancel.*crossdock> ")
columns = ", ".join(f"wide_{index} int" for index in range(150))
shell.send_keys(f"CREATE TABLE wide ({columns});\r", "Time:.*crossdock> ")
shell.send_keys("SELECT 2000 + count(wide_\t15) FROM (SELECT 1 AS wide_15) t;\r", "2001.*crossdock> ")
shell.send_keys("SELECT 1000 + (\t15) AS indented;\r", "1015.*crossdock> ")
shell.send_keys("BEGIN; SELECT 1 / 0;\r", "division by zero.*crossdock> ")
shell.send_keys("COMMIT;\r", "ROLLBACK.*crossdock> ")
# The result exceeds the terminal's buffer, so the shell is still printing it at the interrupt.
shell.send_keys("SELECT x + 7000000 FROM generate_series(1, 200000) g(x); DROP TABLE completed_table;\r", "7000001")
shell.send_keys(CONTROL_C, "remaining statements were cancelled.*crossdock> ")
shell.send_keys("SELECT completed_c\t FROM completed_t\t;\r", "42042.*crossdock> ")
shell.send_keys("CREATE SECRET typed AS 'hunter2';\r", "Time:.*crossdock> ")
shell.send_keys("CREATE SOURCE typed (id int) WITH (sasl_password = 'hunter2');\r", "Time:.*crossdock> ")
shell.exit_shell()

shell = Shell()
shell.send_keys(UP_KEY + "\r", "42042.*crossdock> ")
shell.exit_shell()
with open(sys.argv[2]) as history:
    assert "hunter2" not in history.read()
