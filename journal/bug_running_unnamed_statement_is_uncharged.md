# No limit counts the tree and plan of a running unnamed statement

**Found by** earlier model-run checks, and listed in the README without a test.

**Symptom.** Eleven waiting UPDATEs with 50,000 list items each grew the server by 285 MiB, with a `total_work_memory` of 64 MiB.

**Cause.** Only named statements and portals are charged.

**Fix.** None tried. Charging `work_memory` would refuse large INSERTs that succeed now, and the parser allocates its tree before the size is known.

**Test.** The script of this name, which is expected to fail.
