# Classes within brackets knew only ASCII

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** `regexp_replace('Müller', '[\W_]+', '-')` was `M-ller`. `print`, `graph` and `punct` omitted other characters, and `[[:lower:]]` kept its case under the option `i`.

**Cause.** They were passed to the ASCII classes of RE2/J, which cannot nest a negation.

**Fix.** `CharacterClasses` computes each complement once, as ranges that both engines accept. Cost: one pass over all code points at the first use of a class in a process. A code point that Unicode has not assigned counts as printable punctuation, and so does a letter that is newer than the tables of RE2/J.

**Test.** `regular_expressions.slt`.
