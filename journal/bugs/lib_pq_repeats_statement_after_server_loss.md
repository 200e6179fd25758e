# Through the proxy, lib/pq repeated a statement after the loss of its server

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** An autocommit write committed twice when the writer was paused or stopped.

**Cause.** The proxy closed the client's connection without an error, and [lib/pq then repeats its statement](lib_pq_repeats_committed_statement.md).

**Fix.** The proxy follows the message boundaries of a lib/pq session. If the server's stream ends while a request is unanswered, it sends
ERROR 08007 and ReadyForQuery. lib/pq still repeats a statement if the proxy itself, or the server of a direct connection, is lost.

**Test.** `clients/lib_pq_repeats_statement_after_server_loss`.

**Cost.** lib/pq no longer repeats an interrupted read either. Its sessions' replies are scanned; other sessions test one pointer. Not timed.
