# pg_cancel_backend misses a proxied request that a busy thread has yet to read

**Found by** an independent, model-run test of cancel requests.

**Symptom.** While a large INSERT occupied the thread, 12 of 24 cancelled UPDATEs ran.

**Cause.** The cancellation's offset covered only the data that the link had delivered to the session, and the request was in the link's
socket.

**Fix.** The cancelling thread takes the arrived offset of the link's socket, and no receive crosses that offset. The session's frames that
the link completes without reading beyond it extend the cancellation. So nothing waits, and no later request is covered. If the offset lies
inside a TLS record, the frames that share a read with that record are missed, as is data that the proxy has yet to send.

**Test.** The script of this name, which failed before. `cancel_function_delays_other_targets` and
`cancel_function_ends_later_proxied_request` guard against [the earlier attempt](cancel_lost_while_thread_is_busy.md).

**Cost.** One virtual call for each data frame of a link; not measured.
