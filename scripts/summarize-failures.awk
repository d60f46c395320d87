# Prints the failures in a Maven log: the name of each failed test, and for the first few the message, the causes and the
# project's stack frames. Without a failed test, prints Maven's first errors.
BEGIN {
  max_detailed_count = 3
  max_listed_count = 20
  head_line_count = 10
  tail_line_count = 50
}

# AssertJ prints the description first and the compared values last, so a long message loses its middle.
function print_failure(    line_index) {
  for (line_index = 1; line_index <= line_count; line_index++) {
    if (line_index <= head_line_count || line_index > line_count - tail_line_count) print substr(lines[line_index], 1, 500)
    else if (line_index == head_line_count + 1) print "[" line_count - head_line_count - tail_line_count " lines omitted]"
  }
  line_count = is_collecting = 0
}

/^\[(INFO|WARNING|ERROR)\] / { print_failure() }

/^\[ERROR\] .*<<< (FAILURE|ERROR)!/ && !/Tests run:/ {
  if (++failure_count <= max_listed_count) print substr($0, 1, 300)
  is_collecting = failure_count <= max_detailed_count
  frame_count = 0
  next
}

/^\[ERROR\] ./ && error_count < 12 { errors[++error_count] = substr($0, 1, 500) }

/^Caused by: / { frame_count = 0 }

is_collecting && NF > 0 && (!/^\t+(at |\.\.\. )/ || (/at io\.crossdock\./ && ++frame_count <= 4)) { lines[++line_count] = $0 }

END {
  print_failure()
  if (failure_count > max_listed_count) print "[" failure_count - max_listed_count " more failed tests]"
  for (error_index = 1; failure_count == 0 && error_index <= error_count; error_index++) print errors[error_index]
}
