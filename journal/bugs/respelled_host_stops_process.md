# Changing a host name's case and back stopped its process

**Found by** an independent, model-run test of the fix for [former hosts](former_host_of_server_becomes_writer.md).

**Symptom.** The server exited, and the node refused to start.

**Cause.** `hexad init` keeps a certificate that differs only in case, but the host record compared names exactly.

**Fix.** The record ignores case, and the notation of an IPv6 address.

**Test.** The script of this name, which failed before, and `operator/respelled_ipv6_host_stops_process`.

**Cost.** None.
