# `crossdock sql` stored U+FFFD for non-ASCII text

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** Without a locale, `-c "INSERT ... 'München'"` succeeded and stored two U+FFFD. A Latin-1 script on
standard input stored one.

**Cause.** The JVM decodes arguments as ASCII in the POSIX locale, and standard input was decoded with replacement.

**Fix.** The launcher selects `C.UTF-8` if the locale is ASCII, which also covers passwords and file names. Scripts are
decoded strictly. Text from `-c` or the terminal that has U+FFFD is refused, because the original bytes are no longer
available; a script or `chr(65533)` can still supply that character.

**Test.** `OperationsTest.sqlCommandStoresNoReplacementCharacter`.
