# Brackets and escapes of patterns were misread

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** With the option `n`, `[^:]` matched a newline. `SIMILAR TO '[[:alnum:]_]+'` refused `_` and accepted a period. `\x20ac` was a space and two letters, and `[[.-.]]` a list of characters.

**Cause.** The translator copied brackets and hexadecimal escapes as text, and ended the brackets of `SIMILAR TO` at the first `]`.

**Fix.** It parses each item of a bracket expression. A named collating element is 0A000.

**Test.** `regular_expressions.slt`.
