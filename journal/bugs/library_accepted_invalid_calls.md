# The volume library crashed on invalid calls, or accepted them

**Found by** an independent, model-run test that built another engine on the library, and by reading each method of `Volume`.

**Symptom.** `Append` accepted a page beyond its segment (at index 2^24 all writes stopped), the reserved page and malformed operations. It aborted for
a missing segment, an empty transaction and an oversized record. `Append`, `GetSegmentCount` and `RequestSegments` crashed on a replica. `ReadPage` returned a zero page
beyond a segment, and waited until its deadline for a missing one. A 100 MiB key or a null callback crashed `StartRead`. A second `Start` ended the process, and so
did invalid options, an offset beyond the page, and a wait outside a fiber. `RequestSegments(UINT32_MAX)` created 65,536 segments.

**Cause.** The interface had no way to report an error from `Append`, and relied on the SQL engine never making such calls.

**Fix.** `TryAppend` validates the whole transaction before it assigns an LSN. `Append` keeps its signature, so existing programs compile: after a refusal it returns an
LSN that never becomes durable, for which `WaitUntilDurable` returns the error. A refusal aborts the SQL engine, which would otherwise apply the transaction to its cache.
The other calls return errors, or log them if they have no result. `GetTime` works on any thread, and `RunFiber` in a fiber.

A wrong page version or cell index still makes the page invalid (`DataLoss`), because the library has no copy of the page.

No call is needed to free a page: a record that only initializes it does so, and `volume.h` now says how.

**Tests.** `LibraryMisuseTest.*` in tests/simulation/cluster. Those for these symptoms failed before; `RecordThatOnlyInitializesAPageFreesItsDiskSpace` already passed.

**Cost.** One pass over the operations of each commit. With position-independent code, the ledger benchmark on 32 cores gave a median of 839,000 row changes/s
(829,000 to 900,000 in five runs), against 846,000 (795,000 to 877,000) before.
