# The volume library could not be linked into a shared object

**Found by** an independent, model-run test that built another engine on the library.

**Symptom.** The linker refused the relocation `R_X86_64_TPOFF32`.

**Cause.** The static libraries were compiled for an executable.

**Fix.** The five installed layers are compiled with `-fPIC -fno-semantic-interposition`. In an executable the linker turns their accesses to globals and thread-local variables back into direct ones.

**Test.** tests/cases/library/shared_object_does_not_link.py, which failed before.

**Cost.** Within the variation of the ledger benchmark: see [the figures](library_accepted_invalid_calls.md).
