# `hexad init` replaced valid credentials when the clock was behind

**Found by** a review of [the fix that caused it](init_keeps_postdated_credentials.md).

**Symptom.** With a clock over 24 hours behind the last renewal, `init` replaced every certificate with a backdated one.

**Cause.** It assumed that the issuer's clock had been wrong. The files cannot show which of the two clocks is.

**Fix.** `init`, and the commands that regenerate the process directories, refuse before they change anything. The error names the clock, and
`certificates renew` for the case that the clock is correct.

**Test.** The script of this name, which failed before. `init_keeps_postdated_credentials` required `init` itself to repair postdated
credentials, which contradicts this fix. It now also accepts an error that names the clock and `certificates renew`, runs that, and
still requires a working `status`.

**Cost.** Credentials that were issued with a fast clock need one more command.
