# Large commits hid a failed forwarder

Found by an independent, model-run test of replicas.

## Symptom

With a 2 MB commit every 50 ms and the forwarder's link dropping all packets, the replica behind it stood still until
the commits stopped, and then lost its cache.

## Cause

A replica did not count as starved while any ancestor was receiving a transaction of several frames, whichever
transaction that was.

## Fix

An ancestor counts only while it is not ahead of the replica, that is, while it receives the very transaction that the
replica lacks. The 80 ms after that stay exempt, for the first frame to arrive.

## Tests

`ForwardingTreeTest.LaterLargeTransactionsOfTheSourceDoNotHideAFailedLink` failed on 6d5c0c9.
The script of the report passes now. It measures a stall in real time, and so is not part of CI.

## Cost

A link that fails during a large transaction is noticed up to 80 ms later than one that fails at another time.
