# A speculative read of a reused page could crash the writer

**Found by** an independent, model-run review of the engine. The crash was shown with a directed test of the decoder. The race that
leads to it was not reproduced on a running server.

**Symptom.** Decoding another type's stored column as a `uuid`, and casting it to text, ended the test's process.

**Cause.** `PeekRange` and `PeekValue` release a parent's latch before they latch its child, so the child may have been freed and
reused. The engine's own decoding is safe: the page is latched, an overflow page has no cells, and an inner node is skipped. The
results only choose pages to load, so no answer can be wrong. But an `UPDATE` or `DELETE` decodes such an entry as a row of its table,
and evaluates its filter and index keys on it. The row decoder accepted a `uuid` of any size, and formatting one of under ten bytes read
out of bounds. With sanitizers, fuzzing also found signed overflows for timestamps near the limits of 64 bits, and for the least
128-bit `numeric` coefficient.

**Fix.** The decoder rejects that `uuid` and that coefficient with XX001, which speculation ignores. Timestamp conversions clamp their input.

**Test.** `ValueFuzzTest.ComputesWithTheStoredColumnsOfAnyType` crashed without the fix.

**Cost.** One comparison for each decoded string or `numeric` column.

**A related suspicion, refuted.** `LockReservation` posts a task to its session's loop, which would race with the session if that moved
to another loop first. A move waits for the connection's sender, whose wake-up the same thread posts later, and such tasks run in
order. A build that aborted on any violation ran 71,000 reservations and 3,400 moves without one.
