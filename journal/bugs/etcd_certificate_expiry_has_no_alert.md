# No alert fired for an etcd member's expiring certificate

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** `HexadCertificateExpiring` did not fire for a member whose certificate had one day left.

**Cause.** etcd itself served the member's `metrics_port`, so the supervisor's metrics were not exported.

**Fix.** The supervisor serves that port. It passes `/metrics` and `/health`, and nothing else, to etcd's private socket, and
appends its own metrics.

**Tests.** `test_metrics_port_passes_only_metrics_and_health_to_etcd`, which failed before. `test_certificate_renewal` now includes
the members.

**Cost.** The port answers 503 until etcd has committed a write in this run, so a member that cannot join fires `HexadProcessDown`.
The authority's certificate, which lasts 20 years, still has no metric.
