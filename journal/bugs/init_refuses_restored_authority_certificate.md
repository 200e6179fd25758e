# `hexad init` refused the original `ca.crt` after it had copied a reformatted one

**Found by** an independent, model-run test of the checks in `init` and `status`.

**Symptom.** Once a `ca.crt` with an additional newline had been copied to the process directories, `init` and
`certificates renew` refused the original.

**Cause.** The check trusted the bytes of the generated copies.

**Fix.** `admin/ca.crt` is also accepted if it equals a copy re-encoded as PEM, which is how the original was generated.
A reformatted file is still refused beside original copies.

**Test.** The script of this name, which failed before.

**Cost.** A cluster that was deployed with a reformatted file gets another cluster ID when the original is restored, so
its etcd members restart as after a reboot.
