# A directory read skipped a file whose name is not UTF-8

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** A Latin-1 `München.csv` was omitted without an error. So was a broken symbolic link, and `%E4` in a
directory value became U+FFFD.

**Cause.** The listing converted the path to a string and back, found no such file, and took it for deleted.

**Fix.** Both kinds of file are listed, and reading them fails; a pattern that does not match them still works. Directory
values are decoded strictly.

**Test.** `FileDetectionTest.fileThatCannotBeOpenedIsNotSkipped` and `directoryValueMustBeUtf8`.
