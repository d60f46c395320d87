# The case folding of a range never ended

**Who found it.** A model-run check of RE2/J 1.8, while the character classes were fixed.

**How it showed.** Compiling a case-insensitive pattern whose range or literal includes U+1C80 to U+1C88, such as `[\u0100-\u2000]`, did not return. This was seen with the library alone.

**Cause.** RE2/J follows the case mappings of the JDK until it returns to the first letter, and these letters map into a cycle of others.

**Fix.** Such a pattern uses the backtracking engine, within its step limit.

**Test.** `regular_expressions.slt`. It was not run without the fix, because it would not end.
