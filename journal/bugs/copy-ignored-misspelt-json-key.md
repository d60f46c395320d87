# `COPY` stored NULL for a misspelt JSON key

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** A file with `wieght` loaded NULL into `weight`.

**Cause.** One known key sufficed.

**Fix.** A file is refused if it has an unknown key and no object has some column. A part that has seen both reads the file from its start until all columns have occurred. `read_json` with `columns` selects keys on purpose, and is unchanged.

**Test.** `FileLoadTest.copyRefusesAMisspeltJsonKey`.
