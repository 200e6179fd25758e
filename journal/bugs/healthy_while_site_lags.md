# `status --wait` passed while a site was far behind

**Found by.** An independent, model-run test of the operator's tools, on the unchanged programs of 0.2.0.

**Symptom.** Right after a switchover, `status --wait` passed although site c lacked 60 MB of commits.

**Cause.** A copy lags if it lacks what a peer had a second earlier. The controller discarded those samples in each new
volume epoch, and reported no lag until it had new ones. A controller that had just started had none either.

**Fix.** The samples survive a new epoch, except for LSNs that a cut voids. Until a new controller has a sample of every
node, a copy that is behind any peer's durable records makes the lag unknown, and `status --wait` keeps waiting.

**Tests.** `LagStatusTest`.

**Cost.** Under write load, `status --wait` passes only about three seconds after the active controller has started. One
more field in `ClusterStatus`, which 0.2.0 ignores.
