# A process silently listened on loopback

**Found by** an independent, model-run test of deployments.

**How it showed.** A node whose `host` is the machine's own name, which Debian maps to 127.0.1.1, started normally and no peer reached it.

**Cause.** A process listens on whatever its `host` resolves to on its own machine.

**Fix.** It refuses to start, and names the address and the remedy, if its host is a name that resolves to loopback while another
process's host does not. Listening on all addresses instead would have exposed the port without being asked to.

**Test.** The script `own_host_name_is_loopback.py`, which failed on 0.2.0.

**Cost.** One more name lookup at the start, and more only if that gives loopback.
