# A matrix became an array of strings

**Symptom.** `{{size,XL},{colour,red}}` was stored in a `text[]` column as `{"{size,XL}","{colour,red}"}`. `generate_subscripts` counted all elements, and `element_at(a, -1)` was NULL.

**Cause.** A matrix is an array of arrays, and each element, an array, has a cast to text.

**Fix.** An explicit cast keeps the dimensions. Every other conversion that would lose one is 0A000, because a column's type has a fixed number. `element_at` counts a negative index from the end, as in Trino and Spark.

**Tests.** `rare_forms.slt`, `extensions.slt`.
