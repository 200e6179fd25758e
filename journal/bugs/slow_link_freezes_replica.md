# On a slow link, one large commit stopped a replica

Found by an independent, model-run test of replicas.

## Symptom

Behind a 4 Mbit/s link, a replica made no progress after a 2 MB commit, and reattached every 1.5 s.

## Cause

`silence_timeout` was the deadline of a whole frame, and a frame has 1 MiB or more when that much redo is pending. Each
attachment began the same frame again.

## Fix

`ReceiveRedoFrame` renews the deadline while bytes of a frame arrive, on the writer's stream and on a forwarder's. A
source that falls silent between frames is detected as before. One that falls silent within a frame takes up to a
quarter of the timeout longer.

## Tests

`ReplicaProgressTest.FrameThatTakesManySilenceTimeoutsArrives` and `SlowLinkOfAnyOfTwoReplicasStopsNeither` failed on
6d5c0c9. Case: `replicas/slow_link_freezes_replica`.

## Cost

One more clock read for each frame.
