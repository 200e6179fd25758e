# A cancel request is lost if its statement has not been read yet

**Found by** an independent, model-run test of the clients.

**Symptom.** While another session's large INSERT occupied the thread, an UPDATE was sent and cancelled. It later committed, and its client
was told so.

**Cause.** The cancellation runs before the session reads the query, and a new request clears earlier cancellations.

**Fix.** A cancellation is an offset in the session's input: the bytes that had arrived when it did, read or not (`InputOffsets`; with TLS
they are ciphertext). It applies to a request that starts before that offset, and the first error consumes it. The cancelling thread takes
the offset itself, and direct handshakes run on a thread that runs no statements. A proxy
[sends its own offset](completed_proxy_cancel_ends_later_request.md).

An independent, model-run test of this change found four faults. Each has a script of its name, which failed before the correction.

| Script | Cause | Correction |
|---|---|---|
| `cancel_function_delays_other_targets`, `cancel_function_ends_later_proxied_request` | `pg_cancel_backend` has no offset for frames that a link has yet to read, so it waited for the link and took the offset again | The wait was replaced by [an offset in the link](cancel_function_misses_unread_proxied_request.md) |
| `cancel_ends_later_request_in_same_read` | A request that did not consume the cancellation shared its read with a later one | If input followed the cancellation, it ends with the first request |
| `cancel_after_failed_copy_ends_later_request`, also seen before this change | A read ended inside the leftover COPY data | Every leftover COPY message clears the cancellation |

An earlier attempt looked for unread input on the session's own thread. It was undone, because that is too late to tell which came first.

A cancellation is still dropped if the unread input begins with the rest of a failed COPY. That gets no reply, so a later request can
share its read, and offsets within one TLS read are unknown.

**Tests.** The script of this name, `cancel_lost_through_proxy_or_function` and `cancel_races_with_adjacent_request` failed before.
`cancel_of_idle_session_ends_later_request` guards against the earlier attempt. The simulator's direct connections have no offsets, so only
real processes test those and the login thread.

**Cost.** An uncontended mutex for each receive and each request; not measured. One more thread, which all direct logins share, except for
their TLS computations.
