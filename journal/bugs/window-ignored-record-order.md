# `row_number() OVER ()` numbered a file's lines by value

**Symptom.** "The last line of each key" of a CSV file selected the alphabetically last one.

**Cause.** A window breaks ties by value, so that a retry gives the same rows, and a file scan had no order to follow.

**Fix.** A scan of `read_csv`, `read_json` or `read_parquet` has the hidden columns `_file` and `_pos`, which such a window sorts by. A part of a text file does not know its first line's number,
so its positions start at its byte offset. Refusing the window would have broken the queries that only need unique numbers.

**Test.** `FileLoadTest.windowWithoutOrderFollowsTheRecordsOfFiles`.
