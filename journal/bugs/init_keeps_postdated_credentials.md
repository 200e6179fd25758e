# `hexad init` kept credentials that were not yet valid

**Found by** an independent, model-run test of the checks in `init` and `status`.

**Symptom.** An `init` with a clock past the expiry replaced all credentials. With the correct clock, `init` kept the
new ones, and `status` failed.

**Cause.** Only the end of the validity period was checked.

**Fix.** A certificate that is not yet valid is replaced, unless the authority's is not yet valid either.

**Test.** The script of this name, which failed before.

**Cost.** An `init` with a clock over 24 hours behind the issue time replaces valid credentials with backdated ones,
which an earlier revocation may cover. `certificates renew` repairs that.

**Superseded.** `init` now [refuses such certificates](init_with_slow_clock_replaces_credentials.md).
